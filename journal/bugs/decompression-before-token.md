# Requests without a token stop predictions, and small compressed ones count as large

- State: fixed
- Rank: 1
- Promises: P77, P78, P131
- Scripts: `unauthorized_gzip_blocks_api`, `small_compressed_requests_get_429`
- Found by: an independent model that tested security, and one that tested the clients
- Tests: `tests/runtime/test_admission.py::test_body_of_an_unauthorized_request_is_not_decompressed`, `tests/runtime/test_admission.py::test_small_compressed_bodies_do_not_count_as_large`

## How it showed

16 gzip bodies of 1 MB stopped all answers for 15 s. One-row gzip requests got 429.

## Cause

aiohttp decompressed each body as it arrived, also while it discarded that of a refused request. A body of unknown size
counted as large.

## Fix

Only an admitted request's body is decompressed, up to the limit, and on a thread if it is large. A body counts as large
once it has exceeded 256 KiB.

## Cost

None.

## Attempts that failed

None.
