# systemd would discard every notification for its watchdog

- State: fixed
- Rank: 1
- Scripts: `watchdog_is_fed_by_wrong_process`
- Found by: an independent model that tested serving
- Tests: `tests/runtime/test_supervisor.py::test_watchdog_is_fed_by_the_main_process_until_a_child_hangs`, `tests/runtime/test_supervisor.py::test_unit_leaves_the_children_and_the_devices_to_the_node`

## How it showed

None of 13 notifications came from the main process, and the unit has `NotifyAccess=main`. By its manual, systemd would
kill a healthy node every 5 minutes. No real systemd ran, before or after the fix.

## Cause

The server sent them, and it became a child when the supervisor was added.

## Fix

The server signals the supervisor after each probe of the trainer's loop, and the supervisor notifies, so an installed
unit needs no change. It also notifies until the first trainer has opened the store, which a migration prolongs.

The unit gains `OOMPolicy=continue`, without which an OOM kill of the trainer stops the server, and `KillMode=mixed`, so
that the trainer stops first. It loses `PrivateDevices`, which hid the GPU.

## Cost

The watchdog does not end a first start that hangs. The node can open the devices that its user may.
