# `status --fleet` calls healthy nodes late after `round_seconds` was raised

- State: fixed
- Rank: 2
- Promises: P159
- Scripts: `longer_round_reports_nodes_late`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_fleet_health.py::test_node_is_not_late_because_the_round_numbers_of_the_others_lead_mesh_time`

## How it showed

The nodes that restarted first were 15 rounds behind the fleet, for about eight times the gap between the restarts.

## Cause

A node that restarts later has counted more short rounds, so its round numbers lead mesh time. The command compared
those numbers.

## Fix

The status has that lead as `round_lead`, and the command subtracts it.

## Cost

None.

## Attempts that failed

None.
