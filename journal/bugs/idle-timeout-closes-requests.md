# The idle timeout closes connections with a request in progress

- State: fixed
- Rank: 2
- Promises: P78, P144
- Scripts: `idle_timeout_closes_active_requests`
- Found by: an independent model that tested security
- Tests: `tests/runtime/test_server.py::test_idle_timeout_spares_a_request_in_progress`

## How it showed

An upload that began 70 s after the last response, and a pin in a round of 120 s, got no answer.

## Cause

The idle time is the time since the node last sent data.

## Fix

The timeout spares connections with an admitted request. Eviction at the connection limit does not, so stalled bodies
cannot lock out the health routes.

## Cost

None.

## Attempts that failed

None.
