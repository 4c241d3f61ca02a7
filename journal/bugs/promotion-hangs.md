# A promotion just after a deletion hangs, blocks pins and applies later

- State: fixed
- Rank: 2
- Promises: P144
- Scripts: `promotion_hangs_and_blocks_pins`
- Found by: an independent model that tested changes and upgrades
- Tests: `tests/runtime/test_refused_promotion.py`

## How it showed

A `promote` in the round of `samples delete --all` was never answered, and neither was any later pin. When labels returned, even after
a restart, the node switched to the rejected encoder.

## Cause

The [wait before a promotion](promotion-leaves-rollout-open.md) reads the last commit. The next one stored the promotion although it
could not end the rollout, and the route waited for that end while it held the lock of all model changes.

## Fix

The operator's promotion ends the rollout in its own commit, or is dropped with 409. The unbounded wait is gone.

## Cost

If a catch-up begins in that round, the operator must repeat the command.
