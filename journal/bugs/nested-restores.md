# The outer of two nested restore_disk events restores the inner one's copy

- State: fixed
- Rank: 3
- Promises: P165
- Scripts: `overlapping_restores_use_wrong_copy`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/scenario/test_plan.py::test_nested_restores_each_use_their_own_copy`, `tests/simulator/test_nested_restores.py`

## How it showed

A disk of round 11 came back in place of round 3.

## Cause

Each node had one copy.

## Fix

Each event has its own, in the simulator and in a cluster.

## Cost

None.

## Attempts that failed

None.
