# Frames of a single static scene count as distinct samples

- State: fixed for white noise; open if the scene also varies in gain or lighting
- Rank: 2
- Scripts: none
- Found by: an attack on one scene, after [two close positions](noisy-positions-count-as-distinct.md) had leaked their common mean
- Tests: `tests/data/test_noisy_scene_count.py::test_noisy_frames_of_a_single_scene_earn_no_budget`; expected to fail: `::test_frames_of_a_single_scene_with_varying_gain_earn_no_budget`

## How it showed

Every earlier attack had used two scenes or more. With `python -m benchmarks.reading_privacy.review --sample-counts 1 --iterations 0`, 500 frames of one scene had no budget limit.

| situation | gain | worst seed |
| --- | --- | --- |
| `static-scenes`, radar, noise 0.05, seed 721 | 1.02 | |
| `fading-scenes`, radar, noise 1.2, seeds 721 to 723 | 0.42 | 0.54 |
| the same, camera | 0.09 | 0.15 |

## Cause

A cluster is a scene only if it is isolated from other rows, and rows that are white as a whole were taken for independent features.

## Fix

All rows count as one if they have no structure beyond white noise, are not white about the origin, and do not explain their labels. These are the tests that a cluster already gets.

For camera, lidar and radar with 21 to 200 rows, that limited none of 1,440 sets of independent synthetic samples. It found 95 to 100% of the single scenes in each of 54 cells of 40 sets.

With `fading-scenes` at a noise of 1.2, none of the four sensors now sends an update on those seeds.

## What remains

About 1% of the counts miss such a scene, since the test for structure has a z-score of 3. A varying gain is structure, and so hides the scene. Requiring every holder's readings to explain its labels would close both.
That test has no power below about 100 rows or for some nonlinear labels, so it would take the budget from small holders. It could apply from 350 rows, where the budget becomes unlimited.
