# No alert fires for an isolated node that has only guests

- State: fixed
- Rank: 3
- Promises: P162
- Scripts: `guest_host_isolation_has_no_alert`, `revoked_neighbour_disables_guest_wait`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/runtime/test_real_networks.py::test_host_without_its_guests_reports_a_link_that_is_down`, `tests/cli/test_operator_commands.py::test_host_whose_only_neighbour_is_revoked_is_told_to_expect_guests`

## How it showed

The node had no `sheafmesh_link_up` series.

## Cause

Only a node with candidates got the placeholder series.

## Fix

So does one that sets `max_guest_links`.

## Cost

None.

## Attempts that failed

`enroll` at first counted revoked neighbours as links. A host whose only neighbour was revoked did not wait for its
guests after a wipe, and fell from 61 to 23.
