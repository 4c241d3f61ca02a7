# status --fleet calls healthy nodes late while others time out

- State: fixed
- Rank: 2
- Promises: P159
- Scripts: `slow_poll_reports_healthy_node_late`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_fleet_health.py::test_node_that_was_polled_earlier_is_not_late`, `tests/cli/test_fleet_polling.py`

## How it showed

With 700 silent nodes, a healthy one was 10 rounds behind the fleet.

## Cause

Rounds that were read at different times were compared with their median.

## Fix

Each round counts relative to the time of its reply. A `cluster` directory does not state the round length, so its poll
has no such correction.

## Cost

None.

## Attempts that failed

None.
