# After an input shift, 3,000 independent samples count as two scenes

- State: fixed
- Rank: 2
- Scripts: `input_shift_counts_as_two_scenes`
- Found by: an independent model that tested the core
- Tests: `tests/data/test_noisy_scene_count.py::test_independent_samples_keep_their_count_after_an_input_shift`

## How it showed

The night's labels trained no encoder, and its score stayed at chance for 70 to 100 rounds.

## Cause

The shift was the only principal component, so all else counted as noise. The test of whether that noise explains the labels took one direction for day and night together.

## Fix

The test is repeated on up to 512 rows at each end of the two leading components.

## Cost

Up to four more tests in each count that finds overlapping scenes.

## Attempts that failed

Splitting the rows at the mean of each component cut through one of three equal parts, on two of three seeds.
