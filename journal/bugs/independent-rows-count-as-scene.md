# Independent frames with one background and one label count as one scene

- State: open
- Rank: 3
- Scripts: none
- Found by: [the study of the scene count](../scene-count.md)
- Tests: `tests/data/test_duplicates.py::test_independent_frames_with_few_backgrounds_and_one_label_each_are_distinct`

## How it showed

A ray-traced lidar counted 24 of 262 independent frames. Such a node's privacy budget lets it contribute little. Its own heads still train on all frames.

## Cause

An isolated cluster whose readings do not explain its labels is one scene. Independent frames of one background look like that scene under structured noise.

## Attempts that failed

Requiring a scene's noise to be white. Then 5 noisy scenes counted as 1,500 samples, and 4 point clouds as 155, which would void their privacy budget.
