# Random labels get full weight if consecutive frames share them

- State: fixed for the readings' lead, in any order; the held-out rows still leak if similar frames are stored in shuffled order
- Rank: 2
- Promises: C3
- Scripts: `correlated_random_labels_get_weight`
- Found by: an independent model that tested [the fix for late small holders](late-small-holders.md)
- Tests: `tests/node/test_late_site.py::test_random_labels_get_no_weight_if_each_belongs_to_two_consecutive_frames`, whose shuffled case is expected to fail; `::test_readings_lead_gives_no_weight_to_random_labels_of_shuffled_similar_frames`

## How it showed

A roof had 800 random sweeps, each with two noisy frames. Three poles with right labels scored 55, 62 and 69, against 63, 73 and 75 at 2bb62d82.
In one process, the reliability of such labels was 1 in place of 0.05. That of wrong labels along a trajectory was 1 in place of 0.08 to 0.58.

## Cause

The lead of the kernel head on the readings used its leave-one-out error. That head copies a row's label from the adjacent frame, so any label that lasts two frames looked predictable.

## Fix

The head predicts each of 8 blocks of consecutive rows from the others. Those reliabilities are again as without the lead, and the poles score 64, 72 and 72.

Blocks do not separate shuffled frames. So a positive lead is tested again, on up to 512 rows that are each predicted without their nearest rows, up to 7. The lesser lead counts.
For 800 shuffled pairs of frames, it is -9 standard errors in place of 13. For five sets of 200 right labels, it is no lower than that on blocks.

## Cost

Eight small linear solves for each fit of a holder whose reliability is below 1. The head has seven eighths of the rows, so a true lead is somewhat smaller.
With 60 right labels, the lead falls by about 0.5 standard errors.

## What remains

The held-out rows of shuffled frames have similar trained rows, so the served heads' skill gives their random labels a reliability of 0.3 to 1, as at 2bb62d82.
Ignoring that skill whenever the readings' head fails without its nearest rows would also reject right labels: for 200 shuffled pairs with right labels, that lead is -18.
A fix must hold out similar frames together, whenever they arrive.
