# Scenes with 2 to 5 noisy frames count as distinct samples

- State: fixed
- Rank: 2
- Scripts: none
- Found by: [the study of the scene count](../scene-count.md#few-frames)
- Tests: `tests/data/test_noisy_scene_count.py::test_few_noisy_frames_of_each_scene_count_once`, `tests/data/test_noisy_scene_count.py::test_scenes_with_two_to_five_frames_count_about_once`, `tests/data/test_noisy_scene_count.py::test_independent_features_that_correlate_by_chance_have_no_repeats`

## How it showed

On a stream of frames of 20 radar scenes with a noise of 0.4, an attack gained 0.136, and 0.151 on the worst seed.

## Cause

So few frames form neither a cluster nor a principal component.

## Fix

`data/repeated_frames.py` takes two rows for repeats if they correlate at the frequencies that have no coarse structure, and their difference is
white. It applies below 2,048 rows, if a tenth of them repeat.

On seeds 711 to 713, for 30 rounds with the fast attacks, `arriving-scenes` and `indexed-scenes` with 60 frames now send nothing at a noise of 0.4. At
0.6, `arriving-scenes` gains 0.020, and 0.054 on the worst seed.

This rule's count for 20 synthetic scenes in 100 frames, whose deviation is 0.3 to 0.5:

| noise | 0.2 | 0.4 | 0.5 | 0.6 | 0.8 |
| --- | --- | --- | --- | --- | --- |
| radar | 20 | 20 | 28 | 43 | 62 |
| camera | 20 | 20 | 22 | 41 | no limit |
| lidar | 20 | 28 | 48 | no limit | no limit |

## Cost

It limited none of 36 sets of 20 to 1,900 independent synthetic samples. Before the step that joins rows with two common repeats, it changed none of
30 counts of 40 to 800 real or ray-traced rows: a camera by day and at night, masks, powers and lidar. A count of 800 camera frames takes up to 0.04 s
longer. Scenes without fine detail are not covered.

## Attempts that failed

Selecting the three quarters of the frequencies with the least variance dropped the shared detail too: 20 scenes in 40 frames counted 25. Without
clipping, 300 independent rows with heavy tails counted 198. Without the exemption of sparse readings, 300 such rows counted 179.
