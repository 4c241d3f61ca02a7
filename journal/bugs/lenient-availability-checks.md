# The checkers excuse failures that the promises do not

- State: fixed
- Rank: 3
- Promises: P17, P22, P65, P163
- Scripts: none
- Found by: the list of lenient checks
- Tests: `tests/report/test_catch_up.py`, `tests/simulator/test_operations.py::test_loss_long_after_a_promotion_is_found`, `tests/cluster/test_request_pool.py`

## How it showed

A run passed although a node answered 500 or nothing in a catch-up, refused after a restart that P22 covers, or refused
for the whole bound after a cut-off start with an intact disk. A promoted node could lose any number of points until the
end.

## Cause

The record had one bin for all failures, every disk counted as outdated from 3 rounds, and the exemptions did not end
with their reasons.

## Fix

Only status 503 is exempt. A disk is current for 4 rounds. An intact node that has served, and hears nobody after its
start, must answer and commit after 2.5 rounds. A promoted node gets a new baseline when the promotion is acknowledged.

## Cost

None.

## Attempts that failed

None.
