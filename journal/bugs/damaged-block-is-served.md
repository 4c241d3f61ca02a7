# A node sends a damaged block until its restart

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the operator's tools, as a lead
- Tests: `tests/mesh/test_transfer.py::test_block_that_is_damaged_after_its_arrival_is_fetched_again`

## How it showed

In the test, one bit of a relay's stored block changes after its arrival. The node behind the relay refuses that block at each attempt, and never completes the file.

## Cause

A node verified its stored blocks only at its start.

## Fix

Before it sends a block, the node compares it with the hash in the block before it. After a mismatch it keeps the intact prefix, and fetches the rest again.

## Cost

One more read and one hash for each block sent. The blocks after the damaged one travel again. An empty read does not count, since a passing I/O error would
otherwise discard the only copy; a file that is deleted under a running node therefore still needs a restart.
