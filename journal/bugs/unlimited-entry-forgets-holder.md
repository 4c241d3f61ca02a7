# A holder whose link fails just after an unlimited entry is not waited for

- State: fixed: [scheduled activation](../scheduled-activation.md) has replaced the limit
- Rank: 2
- Promises: C19
- Scripts: none
- Found by: a trace of `label-stream` for [the limit's delay](limit-delays-label-streams.md)
- Tests: `tests/sync/log/test_activation.py`

## How it showed

In a simulated run with seed 202, all holders of the position encoder had its last unlimited entry. One then lost its link for five rounds, and the disagreement grew to 0.058. With scripted surveys, it reaches 0.9 before the timeout.

## Cause

Each unlimited entry cleared the sequencer's records, and only a confirmation created one again. So a holder that received the entry, but could not confirm it, was not tracked.

## Fix

The sequencer keeps the records of the holders that have confirmed the entry before it. That run, which other fixes have also changed, now stays under 0.021 in rounds 19 to 28.
Simulated `stream-valley` with seeds 701 to 703, 706 and 707 is over the threshold in none of the 194 rounds from the bound on; the worst is 0.031.

## Cost

A holder that fails in that one round and misses the entry now stops the served average for up to 24 entries, as it would a round later. One whose last two surveys are both missing is still not tracked.
