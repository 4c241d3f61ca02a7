# status --fleet calls a node cut off in an intact mesh

- State: fixed
- Rank: 3
- Promises: P159
- Scripts: `fleet_status_false_cut_off`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_fleet_health.py::test_link_between_two_unreachable_apis_does_not_cut_the_fleet`

## How it showed

In a line of four, the two middle APIs were unreachable, and one end was `cut off`.

## Cause

A link that neither end could report counted as down.

## Fix

A configured link between two nodes that their peers hear counts as up.

## Cost

A real cut of such a link is not reported.

## Attempts that failed

None.
