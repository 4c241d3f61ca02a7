# A report counts the documented wait for the epoch as a stall

- State: fixed
- Rank: 3
- Promises: P163, P165
- Scripts: `slow_clocks_at_epoch_fail_report`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/report/test_absent_nodes.py::test_wait_for_the_epoch_is_exempt_only_if_every_clock_is_slow`

## How it showed

A scenario whose clocks all started 10 s slow failed with `availability` violations.

## Cause

The checker took the testbed's epoch for the nodes'.

## Fix

It uses the time at which the first node's clock reaches the epoch. One right clock leaves it at 0.

## Cost

None.

## Attempts that failed

None.
