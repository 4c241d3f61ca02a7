# A reboot ends a rollout without a comparison

- State: fixed
- Rank: 1
- Promises: P141
- Scripts: `restart_adopts_trial_encoder`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/mixture/test_selection.py`, `tests/mixture/test_rollout_limits.py`

## How it showed

Beside a neighbour that was promoted on trial, a rebooted node switched on 0 compared rows: 70 to 57.

## Cause

The shortcut for a disk that has missed a rollout read an empty comparison as a gain of 0, and applied to every outdated
disk.

## Fix

The shortcut needs the weight that a switched neighbour gives, or a clear gain on own rows. A disk that has served in
the rollout does not take it.

## Cost

A node that is restored from a backup made during the rollout serves its retained encoder for 10 more rounds.

## What has returned

The shortcut still needs a comparison in 0.5.0, but a disk that has served in the rollout takes it again. See [the review](test-review.md#weaker).
