# Another holder's deletion takes a present holder's snapshots, and 14 to 24 points

- State: fixed up to the score of the holder's `local`; the rest is open
- Rank: 2
- Promises: C41, C42, C67
- Scripts: `deletion_lowers_present_holder`, which still fails
- Found by: an independent model that tested the core
- Tests: `tests/node/test_expiring_snapshots.py`, whose case of 32 beams is expected to fail

## How it showed

A roof deleted 900 of its 1,500 labels. A pole with 600 labels of another site fell 24 entries later from 78.2 to 54.5, and stayed there. Alone it scored 69.9.

## Cause

The log had memorised the pole's labels, so its score came from its two early snapshots: the current model alone was 9 to 11 points lower, even before the deletion.
Those snapshots have learned the deleted labels, and leave. The later ones are of the memorised log. An idle `local` had had half of its updates, and 60 held-out rows cannot show a significant lead.

## Fix

While a weighted snapshot of a node with 200 or more labels awaits that removal, `local` takes its updates at once. When the snapshot leaves, a snapshot of `local` takes its slot.
Stacking gives it weight without a significance test. [An absent holder](absent-holder-loses-after-deletion.md) gets the same slot.

| | before the deletion | after | after, with the fix |
| --- | --- | --- | --- |
| Simulated, 8 beams, three seeds | 70, 69, 61 | 59, 59, 51 | 70, 70, 66 |
| Real processes, 32 beams, one run each | 78.2; 74.0 | 54.5 | 64.2 |

## Cost

Such a node fits `local` in each of those 24 rounds, and does not switch its source meanwhile. It may then serve `retained` without a time limit, with `encoders_in_sync` false.

## What remains

With 32 beams, five simulated seeds lose 1.2 to 9.5 points, since `local` is below the early snapshots. Keeping those would serve the deleted labels without a time limit.
A node with under 200 labels, or with a costly encoder, gets no such slot. Not tried: a snapshot of `local` after its first few updates.
