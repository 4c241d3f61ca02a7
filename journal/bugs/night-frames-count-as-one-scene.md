# Night frames count as one scene

- State: fixed
- Rank: 1
- Scripts: `python -m benchmarks.input_shift CAMERA --simulate --seed 303`
- Tests: `tests/data/test_clusters.py::test_low_contrast_frames_of_a_moving_car_count_as_distinct_and_train`

## Resolution

The labels are also tested against [pooled readings](../scene-count.md#low-contrast-frames). Seed 303 scores 97.0 and 79.0.

## How it showed

40 rounds after nightfall, nodes with labels scored as little as 61, and one without 12.

## Cause

The night's frames are one isolated cluster in `data/clusters.py`, and their noise hides the vehicle from its test of the labels. They earn no privacy budget, and are thinned.
Without clusters, the same run scores 96.7 and 85.0, but static scenes then lose their protection. [The measurements](../streams.md#nightfall-on-whole-nodes) have the other seeds.
