# Distinct rows that resemble white noise lift the limit on a scene's weight

- State: fixed
- Rank: 3
- Promises: P15, P54
- Scripts: none
- Found by: a lead of an independent model
- Tests: `tests/model/test_scene_weights.py::test_scene_beside_isotropic_rows_weighs_like_a_few_rows`

## How it showed

Beside 450 distinct isotropic rows of 16 values, all 256 training rows of one scene entered the shared updates, under an unlimited budget.

## Cause

The [limit](repeated-scene-stands-out.md) is twice the median scene's rows. Without their white noise, the distinct rows were one cluster,
which set that median. The budget's count, which is made on all buffered rows, took them as distinct.

## Fix

The limit applies under both estimates of the clusters, with and without the white noise.

## Cost

None was measured. If the scene's noise is as wide as the distinct rows, both count as scenes, and the node has no budget and sends no update.
That is unchanged.
