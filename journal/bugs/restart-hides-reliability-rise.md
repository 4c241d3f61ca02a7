# A restart hides the rise in a late site's reliability

- State: fixed
- Rank: 3
- Promises: P4, P5
- Scripts: none
- Found by: a model that followed a lead on `_local_reliability`
- Tests: `tests/sync/test_freshness.py::test_labels_are_fresh_again_after_a_restart_while_their_weight_rises`

## How it showed

A [late site's](late-site.md) reliability rose from 0.05 to 1 in six rounds. After a restart at 0.47, its labels became fresh only at
1, not at 0.63. Labels whose reliability ends lower would not become fresh at all. No loss of accuracy was measured.

The lead itself is no bug. `_local_reliability` is not stored, but `local` is, once it serves. After each of 12 restarts in successive
rounds, the first round had the value again. Before `local` serves, a restart repeats its wait of 32 rounds.
With real processes that were killed 1 and 4 s after that switch, the neighbour reached 63, against the 64 on record without a restart.

## Cause

`FreshnessTracker` kept the lowest reliability only in memory.

## Fix

It is part of the tracker's record. An earlier record reads as 1.

## Cost

The record has 9 more bytes.
