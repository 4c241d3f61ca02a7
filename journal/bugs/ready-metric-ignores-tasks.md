# `sheafmesh_ready` is 1 while a task answers 503

- State: fixed
- Rank: 2
- Promises: P161
- Scripts: `ready_metric_ignores_tasks`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_serving_state.py::test_ready_metric_is_0_while_a_task_has_no_model`

## How it showed

No alert fired for a pinned node whose only task was redefined.

## Cause

The metric and `status` asked only whether any model serves.

## Fix

The status lists `unavailable_tasks` by the test that predictions use, and the metric and `status` follow it.
