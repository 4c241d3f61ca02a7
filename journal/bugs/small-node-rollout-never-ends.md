# The rollout of a node with few labels and a rare set of sensors never ends

- State: fixed
- Rank: 3
- Promises: P141
- Scripts: none
- Found by: `benchmarks.fleet_upgrade --seed 301`
- Tests: `tests/mixture/test_selection.py`, `tests/mixture/test_selection.py::test_node_without_rows_follows_the_worst_of_its_encoders_on_nodes_with_one_sensor`, `tests/mixture/test_rollout_limits.py`

## How it showed

Radar was added to 7 of 20 nodes. The two that had only a position still served without it after 200 rounds, with gains of
2 to 7 points on weights of 25 to 81 rows. The benchmark had been changed to promote such nodes.

## Cause

[Only equal comparisons were pooled](gains-of-other-comparisons.md), and those two nodes have 130 samples together.

## Fix

A pool with under 100 rows, or [too wide a margin](rollout-ends-on-few-rows.md), is supplemented, for each changed sensor, by gains in which nothing hides a loss of that sensor.
For a replaced encoder these come from nodes that have no other sensor. For an added sensor they come from nodes that change nothing
else, and count only if the node's own pool is favourable. The worst sensor decides. The benchmark promotes no node again.
From 0.3.0 with rounds of 2 s, it passed in one run: that rollout ended after 22 more rounds, and the camera's after 78. The failing
run had rounds of 1 s.

## Cost

A node that adds a sensor reports two more gains. A small node whose only large neighbours have further sensors, or other tasks,
still needs `promote` or a `validation_file`: their gain can be 0 for a useless encoder, as `second_sensor_hides_worse_encoder` shows.
P141 also keeps a rollout open whose gain stays just under 0: in the failing run, one node stayed at -0.05 on a weight of 2,470.

## In release 0.5.0

The rewrite of the selection [dropped a part of this fix](../test-review.md#weaker). It is back, and
`tests/mixture/test_rollout_limits.py::test_node_that_adds_the_same_sensor_to_others_confirms_a_gain` requires it.
