# Correct labels of a second lane count as a rotation

- State: fixed
- Rank: 1
- Promises: C94
- Scripts: `second_lane_rotates_first_lane`
- Found by: an independent model that tested the core
- Tests: `tests/tasks/test_consecutive_changes.py::test_second_lane_with_other_beams_changes_no_label`, `::test_rotation_within_one_lane_is_followed`

## How it showed

After 60 labels of a lane 4 m beside the first, with beams 4 higher, the first lane fell from 100 to 0. Each change of lane rotated the labels again.

## Cause

The kernels' widths are relative to the whole site, so both lanes were one position.

## Fix

A change applies only if most of its rows lie among the rows that they contradict (`tasks/drift/familiarity.py`).
A row does if its nearest such row is at most twice as far as that row's fourth neighbour from another observation.

## Cost

A rotation that coincides with an offset of all positions, by several times their scatter, is learned only from its own labels. A second lane gives the same rows.
The lanes must differ in the readings as a whole, so a noisy second sensor can hide them.
