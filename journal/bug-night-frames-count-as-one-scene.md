# Night frames count as one scene

- State: open: After nightfall, a camera's new frames can count as one scene and hardly train: 40 rounds later, nodes with labels scored as little as 61, and one without 12.
- Rank: 1
- Scripts: `python -m benchmarks.input_shift CAMERA --simulate --seed 303`
- Tests: none

## Cause

The night's frames are one isolated cluster in `data/clusters.py`, and their noise hides the vehicle from its test of the labels. They earn no privacy budget, and are thinned.
Without clusters, the same run scores 96.7 and 85.0, but static scenes then lose their protection. [The measurements](streams.md#nightfall-on-whole-nodes) have the other seeds.
