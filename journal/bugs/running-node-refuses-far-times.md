# A running node refuses times before 1973 and after 2286

- State: fixed
- Rank: 3
- Scripts: `running_node_refuses_early_and_late_times`
- Found by: an independent model that tested storage
- Tests: `tests/runtime/test_selections.py::test_running_node_takes_every_time_that_a_stopped_one_takes`

## How it showed

`samples delete --until 1971-01-01` exited with 2, but only while the node ran.

## Cause

The parsed time was parsed again as a user's number, which must have 9 or 10 digits so that it is neither a year nor
milliseconds.

## Fix

A parsed time has a type of its own, and the client sends one outside that range as ISO 8601.

## Cost

None.
