# No alert fires for an isolated node that has only guests

- State: fixed
- Rank: 3
- Promises: P162
- Scripts: `guest_host_isolation_has_no_alert`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_real_networks.py::test_host_without_its_guests_reports_a_link_that_is_down`

## How it showed

The node had no `sheafmesh_link_up` series.

## Cause

Only a node with candidates got the placeholder series.

## Fix

So does one that sets `max_guest_links`.

## Cost

None.

## Attempts that failed

None.
