# A paused node, or a host whose guests have left, answers with encoders_in_sync true

- State: fixed
- Rank: 2
- Promises: P32
- Scripts: `guest_only_host_in_sync_without_links`, `paused_node_reports_in_sync`
- Found by: an independent model that tested the mesh
- Tests: `tests/node/test_sync_flag.py::test_host_whose_last_guest_has_left_is_not_in_sync`, `tests/node/test_sync_flag.py::test_model_is_not_in_sync_after_a_pause_although_no_timer_has_run`

## How it showed

A roadside unit without any link reported being in sync. So did a node after a pause of 10 rounds, from the model that it had committed before.

## Cause

A node with only guests counted as one that needs no link. The flag of an old model was cleared by a timer, which a request could overtake.

## Fix

A node that sets `max_guest_links` is isolated while no link is up. The served model carries the deadline of its flag, and each answer compares it with the clock.

## Cost

One clock reading per answer.
