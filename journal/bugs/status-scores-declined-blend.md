# The status scores a blend that the node does not serve

- State: fixed
- Rank: 3
- Promises: P29, P33
- Scripts: `status_scores_declined_blend`
- Found by: an independent model that tested the fixes
- Tests: `tests/node/test_score_after_blend.py`

## How it showed

For one round after a lost fork, a node with earlier models reported 55.5 ± 6.1, and its answers scored 66.

## Cause

The earlier models were weighed and scored beside the blend with `retained`, before the commit declined or ended that blend.

## Fix

They use the blend only if the commit's own rule, `count_blend_rounds`, chooses it.
