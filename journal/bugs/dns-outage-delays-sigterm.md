# SIGTERM waits for a name server that does not answer

- State: fixed
- Rank: 3
- Promises: P42
- Scripts: `dns_outage_delays_sigterm`
- Found by: an independent model that tested the mesh
- Tests: `tests/runtime/test_host_names.py::test_event_loop_ends_without_waiting_for_a_look_up`

## How it showed

The exit took 19 s.

## Cause

Look-ups ran on the event loop's default executor, for which the loop waits when it closes.

## Fix

They have an executor of their own, for which the exit does not wait.
