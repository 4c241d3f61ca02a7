# Malformed requests flood the log, and can put the token there

- State: fixed
- Rank: 2
- Promises: P78, P133
- Scripts: `malformed_header_logs_token`, `malformed_requests_flood_log`
- Found by: an independent model that tested the other testers' leads
- Tests: `tests/runtime/test_server.py::test_malformed_requests_are_logged_once_and_without_their_content`

## How it showed

Each malformed request logged a traceback that quoted its header.

## Cause

aiohttp logs parser errors itself, outside the limit on refusals.

## Fix

A filter replaces those records with one rate-limited line that names only the error's type.

## Cost

None.

## Attempts that failed

None.
