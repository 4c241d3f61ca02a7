# Correct labels of a second lane count as a rotation

- State: fixed in 0.6.0, where [declarations and local experts](../site-changes.md) replace the mechanism that this entry describes
- Rank: 1
- Promises: C94
- Scripts: `second_lane_rotates_first_lane`, `new_lane_undoes_rotation`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_site_changes.py`

## How it showed

After 60 labels of a lane 4 m beside the first, with beams 4 higher, the first lane fell from 100 to 0. Each change of lane rotated the labels again.

## Cause

The kernels' widths are relative to the whole site, so both lanes were one position.

## Fix

A change applies only if most of its rows lie among the rows that they contradict (`tasks/drift/familiarity.py`).
A row does if its nearest such row is at most twice as far as that row's fourth neighbour from another observation.

An independent model showed that this undid a real rotation: after 30 rotated labels, 60 correct ones of a new lane were the majority, and the first lane fell from 100 to 0. No release had that.
A rotation now also applies if most of 16 consecutive rows are familiar and show it. Of over 256 later rows, only the first and the last 128 count for that.

With and without that rule, 0 of 24 synthetic pairs of lanes count as a rotation at a distance of 8 times the position noise, and all 24 at 4 times.

## Cost

A rotation that coincides with an offset of all positions, by several times their scatter, is learned only from its own labels. A second lane gives the same rows.
The lanes must differ in the readings as a whole, so a noisy second sensor can hide them.
