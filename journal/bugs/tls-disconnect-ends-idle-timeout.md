# A TLS client's disconnect ends the idle timeout for good

- State: fixed
- Rank: 3
- Scripts: `tls_disconnect_ends_idle_timeout`
- Found by: an independent model that tested public reports of other projects
- Tests: `tests/runtime/test_transport_limits.py::test_idle_check_survives_a_transport_that_has_lost_its_protocol`

## How it showed

The check raised `AttributeError` once, and an idle connection was open after 100 s.

## Cause

uvloop clears a TLS transport's protocol one iteration before `connection_lost`, and the check scheduled its next run last.

## Fix

The endpoint keeps its own map of connections, and the check schedules its next run first.

## Cost

None.
