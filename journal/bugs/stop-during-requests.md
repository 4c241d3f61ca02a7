# SIGTERM waits for all queued writes, and refuses a pin that it then commits

- State: fixed
- Rank: 3
- Promises: P42, P144
- Scripts: `sigterm_waits_for_queued_writes`, `refused_pin_applied_at_sigterm`
- Found by: independent models that tested storage and request histories
- Tests: `tests/runtime/test_erasure.py::test_stopping_node_refuses_the_requests_that_have_not_begun`, `tests/runtime/test_erasure.py::test_pin_that_a_stopping_node_commits_is_acknowledged`

## How it showed

SIGTERM took 28 s behind 40 requests. A pin got 503, and the restarted node was pinned.

## Cause

Requests and commits shared one queue. A pin's wait ended at the stop request, before the last commit.

## Fix

Requests enter the storage thread one at a time, so a commit waits for at most one. A stopping node refuses the others,
and rolls back an addition in progress. A pin waits until the last commit has ended.
