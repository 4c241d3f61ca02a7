# A faulty node serves the updates that its own check has rejected

- State: fixed
- Rank: 2
- Found by: the fault search, in seed 950426
- Tests: `tests/model/test_verification.py::test_wrong_deltas_do_not_enter_the_stepped_weights`

## How it showed

A cut-off node with 515 labels miscomputed its updates from round 4 to 14. It quarantined itself, but fell from 73.6 to 67.0 points, and stayed there until round 32.

## Cause

The check ran at the end of the round, and guarded only the log. The delta had by then entered the stepped weights, on which the node fits a head. The rate of
that average decays, so the correct deltas after the fault did not displace the wrong ones.

## Fix

The check runs first, and a rejected delta leaves the stepped weights unchanged. While the average's rate is above 0.2, every delta is checked, and not one in four.
Below that rate, three unchecked deltas make up under half of the average. The node now stays above 72.7 points. The two changes were not measured apart.

The updates of a `local` model are not checked. It never leaves its node.
