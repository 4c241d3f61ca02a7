# Columns x0, y0, z0, ... are stored transposed

- State: fixed
- Rank: 2
- Promises: P94
- Scripts: `point_columns_are_transposed`, `wildcard_blocks_are_interleaved`, `intensity_wildcard_scrambles_points`, `uneven_wildcards_scramble_points`, `wildcards_scramble_three_axes`, `wildcards_scramble_named_points`
- Found by: an independent model that tested the other testers' leads
- Tests: `tests/runtime/test_file_content.py::test_coordinates_before_point_indices`, `tests/runtime/test_file_content.py::test_wildcards_of_coordinates_with_an_unnumbered_match_are_refused`, `tests/runtime/test_column_wildcards.py`

## How it showed

Three points were stored as (x0, x1, x2), (y0, y1, y2) and (z0, z1, z2).

## Cause

The words of a suffix were taken as axes in their order, which fits a shape of 3 x 3.

## Fix

A coordinate's name is the last axis where the shape allows it. A fixed square shape is ambiguous, and refused.
`--columns 'lidar=x*,y*,z*'` had the same mistake, and now gives points, as do Parquet lists of structs.

## Cost

Wildcards that may be either must be replaced by a list of the columns, as must `re*,im*` for a shape that starts and ends with 2.
That includes `front*,rear*` over `front_angle`, `front_range`, ..., which 0.3.0 read correctly. Only the meaning of the words
tells it from `angle*,range*` over `angle_front`, `angle_rear`, ..., which 0.3.0 scrambled.

## Attempts that failed

Interleaving wildcards whenever their count matched the last axis scrambled `p0_*,p1_*,p2_*`. They must name coordinates,
and those that may be either, such as `range*,azimuth*`, are refused.

With one unnumbered match, `x*,y*` was still stored as blocks. That is now refused.

Both fixes applied only to shapes of two axes, and took any unknown headings for blocks. Now, if the number of wildcards is
the extent of a later axis, the headings must show that they are blocks or coordinates. Otherwise the file is refused.
Accepting any varying words as a block's coordinates scrambled `*_range,*_speed`, so they must be known ones.
