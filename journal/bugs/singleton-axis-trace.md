# A trace with an axis of size 1 is normalised to a constant

- State: fixed
- Rank: 2
- Promises: P100
- Scripts: `singleton_axis_trace_answers_at_chance`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_coordinate_scales.py::test_trace_with_an_axis_of_size_one_has_an_offset_for_each_coordinate`

## How it showed

Positions of shape 1x2x24 or 24x2x1 scored 11, against 93 without that axis.

## Cause

Only the first and the last axis could hold features, so latitude and longitude shared one offset.

## Fix

The test for channels on the first axis now applies to every axis of up to 16 values.

## Cost

None measured.
