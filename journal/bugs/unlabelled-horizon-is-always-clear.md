# A blockage horizon without labels is answered as clear

- State: fixed
- Rank: 1
- Scripts: none
- Found by: an independent model that tested users' code and data, as a lead
- Tests: `tests/tasks/test_unlabelled_horizon.py`

## How it showed

A real node had 400 samples without labels for the last of eight horizons. Its recall there was 0, and about 0.95 at the others. It is now 0.98.

## Cause

The fit of a column without a known row gives 0, which means clear. The smoothing across horizons also averaged those zeros into the labelled ones.

## Fix

`BlockageTask.compute_targets` interpolates such a horizon between the nearest labelled ones, and holds the outermost one beyond them.

## Cost

None for complete labels. An interpolated horizon's answer is an estimate that no score covers.
