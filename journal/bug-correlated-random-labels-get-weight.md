# Random labels get full weight if consecutive frames share them

- State: fixed for rows that are stored in their order
- Rank: 2
- Promises: C3
- Scripts: `correlated_random_labels_get_weight`
- Found by: an independent model that tested [the fix for late small holders](bug-late-small-holders.md)
- Tests: `tests/node/test_late_site.py::test_random_labels_get_no_weight_if_each_belongs_to_two_consecutive_frames`; its shuffled case is expected to fail

## How it showed

A roof had 800 random sweeps, each with two noisy frames. Three poles with right labels scored 55, 62 and 69, against 63, 73 and 75 at 2bb62d82.
In one process, the reliability of such labels was 1 in place of 0.05. That of wrong labels along a trajectory was 1 in place of 0.08 to 0.58.

## Cause

The lead of the kernel head on the readings used its leave-one-out error. That head copies a row's label from the adjacent frame, so any label that lasts two frames looked predictable.

## Fix

The head predicts each of 8 blocks of consecutive rows from the others. Those reliabilities are again as without the lead, and the poles score 64, 72 and 72.

## Cost

Eight small linear solves for each fit of a holder whose reliability is below 1. The head has seven eighths of the rows, so a true lead is somewhat smaller.
If similar frames are stored in shuffled order, their random labels still get the reliability 1, against 0.49 to 1 without the lead. The held-out rows have the same leak.
