# After the rollback of a promoted encoder, a node that needs `local` stays without it

- State: fixed
- Rank: 2
- Scripts: none
- Found by: [`audit operate`, seed 4105](busy-node-is-late.md#the-audits-of-0c5019ad)
- Tests: `tests/node/test_local_after_rollback.py`

## How it showed

A node served `local` at 90.8 beam points, was promoted to a worse canary, and returned to the earlier encoder. It served `shared` at 81 to 87 for the next 90 rounds.
In a simulation with 400 labels, a node that had scored 79 stayed at 44 for 30 rounds after the rollback.

## Cause

The end of a rollout deletes the replaced model, and with it `local`. The restored log is not new, and the samples have not doubled, so at most the canary's early trial was due, which selects `local` only for a lead of over 10 points. An idle `local` trains once in up to 32 rounds.

## Fix

A rollback makes a full trial due. With 30 held-out rows, that simulated node needed a further comparison, and was back after under 20 rounds.

## Cost

Each node runs 16 to 48 updates of `local` after a rollback. The audit was not repeated.
