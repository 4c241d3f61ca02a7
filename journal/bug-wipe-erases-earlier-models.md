# A node without earlier models can fall below its best score

- State: open: a small node that is wiped loses the earlier models that it averages, and can then score 3.7 points below its best; nodes with over 256 samples take none, and one fell by 2.5.
- Rank: 2
- Promises: P63, P174
- Scripts: none
- Found by: a test of [the fix for K6](bug-few-labels-fall-below-best.md)
- Tests: `tests/simulator/test_few_labels.py::test_small_node_keeps_its_score_through_a_wipe`

## How it showed

The shared encoder of the fault-free fleet 10 gets worse for a node with 77 labels. Its earlier models keep it within 2 points. After
a wipe in round 30 it loses 3.7. In `audit changes --seed 302 --round-seconds 2`, a node with about 800 samples fell from 93 to 90.5
for 15 rounds without a fault; that was not traced.

## Cause

The earlier models are private, and the log keeps no weights of its first rounds from which they could be fitted again.

## Fix

None was tried. Holders would have to keep and relay early snapshots of each log.
