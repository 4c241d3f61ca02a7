# A deletion during a rollout lowers a small node's score

- State: fixed
- Rank: 3
- Promises: P63, P140
- Scripts: `deletion_in_rollout_lowers_score`, `restart_after_deletion_in_rollout`, `sample_window_in_rollout_lowers_score`
- Found by: an independent model that tested changes and upgrades
- Tests: `tests/node/test_frozen_model.py`

## How it showed

Four nodes with 30 to 60 samples each deleted one during a rollout, and lost 2.6 to 3.0 points on average until it ended.

## Cause

The stepped weights start anew after a withdrawal. Their first round has the largest scale, which later rounds average away. A `retained`
or earlier model took only that round, so its stepped weights stayed five times too far from its encoder. `retained` also took
steps at every start of a node that had ever deleted a sample.

## Fix

Both take six further rounds of steps, as does an earlier model that returns after a wipe. Both detect a withdrawal from the count that
is stored with their heads. A loss remains, under the limit of 2 points: 0.4 to 1.9 in 12 runs of the first script over the fix's three versions,
and 1.7 in the one run of the last.

A deletion in every round still cost 2.9 to 4.7 points, since each round was a first one. In all models, that round now takes its
scale from the previous heads. Two runs then lost 0.7 and 1.1.

## Cost

Each frozen model trains for seven rounds after a withdrawal, not one.

## Attempts that failed

The first version counted those rounds in memory, so a restart in them brought the whole loss back. The heads' stored age now decides.
