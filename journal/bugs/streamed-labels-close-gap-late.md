# A new fleet whose labels arrive as a stream misses its target at round 20

- State: open: A new fleet of small nodes whose labels arrive as a stream closes 70 to 83% of its gap to central training by round 20, against a target of 90%.
- Rank: 3
- Scripts: none
- Found by: [the measurement of the privacy budgets' cost](../../docs/design/privacy.md#what-it-costs)
- Expected to fail: `tests/simulator/test_streamed_labels.py`

## How it showed

Twenty simulated nodes start with 10 to 30 labels, and get 0.2 to 5 more a round. Three seeds closed 59, 74 and 72% by round 20, and [three others under 0.6.0](../release-0.6.0.md#learning-simulated) 70, 82 and 83%.
The test has six such nodes with one sensor, and closes 72% on seed 711, or 81% with another CPU's kernels. Seeds 712 and 713 close 68 and 99%. Nine nodes close 85% on seed 711.

## Cause

Probably the small nodes' privacy budgets, as in [`drift-small`](small-drift-misses-expectation.md). The test's fleet was not run without them.
