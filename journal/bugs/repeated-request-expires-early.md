# A repeated request does not renew its 10 minutes

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that checked recorded histories, from the code
- Tests: `tests/serving/test_request_log.py::test_retry_renews_the_expiry_time`

## How it showed

In process, a request that was repeated after 599 s was unknown 3 s later, so its feedback would get 404.

## Cause

Only a request with other readings renewed the entry of its id.

## Fix

Every request renews it.

## Cost

A client that reuses one id for equal readings, which the manual forbids, labels one sample for as long as it does so.
