# `POST /v1/revocations` takes more than 1 MiB of JSON

- State: fixed
- Rank: 3
- Promises: P76
- Scripts: none
- Found by: an independent model that tested release 0.3.0
- Tests: `tests/runtime/test_real_networks.py::test_bad_revocations_are_refused_and_a_failed_write_is_repeated`

## How it showed

Such a body got status 200.

## Cause

The route has its own decoder, which had no size limit.

## Fix

It shares the check of the other routes.

## Cost

A file of more than about 4,300 revocations must be sent in parts.

## Attempts that failed

None.
