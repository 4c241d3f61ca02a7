# The client stores only a part of a recording in which a sensor is missing

- State: fixed
- Rank: 3
- Scripts: `client_refuses_sensor_outage`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_split_requests.py`

## How it showed

A request whose camera frames were all `None` got 400, and 2,000 such rows got 413. Separately, a running node with
`evict_oldest` refused a file above its limit with 507, which a stopped one took.

## Cause

Rows that were all missing were padded to a length of 1. The client cannot know the size that a missing reading, or any
stored row, has on the node.

## Fix

Such rows are sent and read as missing. After either refusal for size, the client halves the rows of its requests.

## Cost

A few refused requests.
