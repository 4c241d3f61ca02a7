# Lossy leaves of one hub lower the level of nodes on lossless links

- State: fixed
- Rank: 2
- Promises: P3, P4
- Scripts: `lossy_leaves_lower_healthy_nodes`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_lossy_leaves.py`

## How it showed

Four leaves lost 80% of their full datagrams. A node on lossless links settled at 60 to 73, against 81.

## Cause

[The fix for a hub's catch-up](hub-heal-exceeds-bound.md) deferred steps for as long as a backlog lasted, and these never ended.
No release had this bug.

## Fix

Congestion ends when working links would have carried the backlog, and it defers none of the schedule's first 24 steps.
In one simulation the node reaches 85, against 76 with the bug and 86 before it.

## Cost

A hub's leaves catch up more slowly during those steps.

## Attempts that failed

With 40 exempt steps, `hub_heal_exceeds_bound` took 38 rounds, and this bug's script gave 60, both on an overloaded machine. The latter was not explained.
