# A sequencer behind a failing link keeps its role, and the fleet settles far below its level

- State: fixed
- Rank: 2
- Promises: P3, P4
- Scripts: `failing_leaf_stalls_fleet`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_sequencer_outage.py`

## How it showed

The sequencer's only link was down for 4 rounds in 12. A node on lossless links settled at 43 to 62, against 71 under another sequencer.

## Cause

The other holders wait for a flapping link. The sequencer stepped alone in each outage, which used up the rate schedule.

## Fix

A sequencer whose survey loses over half its weight appends empty entries, for at most the longest election timeout. If the
holders return after 3 entries or more, it hands its role to one of them. The script then passed in 7 of 8 runs on a busy machine.

## Cost

A minority with the sequencer takes no step for 11 rounds after a partition, and its contributions of that time are lost.
[Outages of one round](short-outages-delay-handover.md) do not move the role. A fleet with 100 contributors is exempt, since its surveys arrive in bursts.

## Attempts that failed

With the empty entries alone, the node reached 55 to 65 in six runs.
