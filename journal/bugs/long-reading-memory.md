# One long point cloud took over a gigabyte in a prediction

- State: fixed
- Rank: 2
- Promises: P76
- Scripts: `long_reading_request_memory`
- Found by: an earlier acceptance case
- Tests: `tests/model/test_user_code_failures.py::test_long_reading_is_pooled_in_bounded_chunks_with_the_same_result`

## How it showed

A request of 14 MiB raised the node's peak to 1.4 GiB.

## Cause

Passes were split only between rows.

## Fix

The built-in encoder pools 32,768 points at a time. A user's encoder still gets a whole reading, since the node cannot split
its pass.

## Attempts

A version that kept each chunk's sums until the end peaked at 438 MiB in one run and 1,046 MiB in another, probably through
heap fragmentation. The sums are now accumulated.
