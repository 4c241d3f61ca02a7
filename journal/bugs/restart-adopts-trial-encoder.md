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

## In release 0.5.0

The rewrite of the selection [dropped a part of this fix](../test-review.md#weaker). It is back, and
`tests/mixture/test_rollout_limits.py::test_reboot_does_not_shorten_a_rollout_in_which_the_node_has_served` requires it.
