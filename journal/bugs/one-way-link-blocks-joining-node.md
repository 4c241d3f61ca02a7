# A joining node never answers beside a holder with a one-way link

- State: fixed
- Rank: 2
- Promises: P17
- Found by: the fault search, in seed 900236
- Tests: `tests/node/test_readiness.py::test_wiped_node_follows_a_holder_that_hears_a_greater_branch_over_a_one_way_link`

## How it showed

A node with an empty disk had all entries of its neighbour, and still answered 503 for the remaining 30 rounds.

## Cause

The neighbour heard the announcements of a greater branch, but could not request it. It counted as out of sync for that reason, and so never attested its own log.
An empty disk waits for such a holder without a timeout.

## Fix

A greater branch counts only while the link to its announcer is up. Behind a one-way link, a side is in sync with its own branch, as in a full partition.
