# A node reports its encoders in sync, restarts, and catches up again

- State: fixed
- Rank: 3
- Promises: C27, C31
- Scripts: `benchmarks/fault_seeds.py --publications --first-seed 4110970 --seed-count 1`, at 0c5019ad
- Found by: 1 of 1,002 fault seeds
- Tests: `tests/node/test_readiness_durability.py`

## How it showed

A node with an empty disk served after its timeout, and reported both encoders in sync in round 49. A manifest then restarted it, and it answered 503 in rounds 52 and 53.

## Cause

The status had the encoders' states of a commit that was still being written. The restart lost that commit, so the encoders were provisional again, and the node had to catch up with a verified holder.

## Fix

An encoder's `is_in_sync` stays false until the commit that verifies it is durable. With only this change on 0c5019ad, the seed passes. The node still answers 503 in those rounds, as [an empty disk may](../../docs/guarantees.md#readiness) until it has been in sync.

## Cost

The flag turns true later by the time of one commit.
