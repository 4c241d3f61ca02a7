# A trace with its coordinates on the first axis is normalised to a constant

- State: fixed
- Rank: 1
- Promises: P100
- Scripts: `channels_first_trace_answers_at_chance`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_position_traces.py::test_channels_on_the_first_axis_get_their_own_offsets`

## How it showed

`position=2x20` in degrees scored 9, and `20x2` scored 66.

## Cause

The last axis of a two-dimensional reading always held the features.

## Fix

`choose_statistics` takes a short first axis if only that has world coordinates, or if its channels differ 16 times as
much as they vary. The script gives 66.2.

## Cost

A fleet that had trained on such readings gets new frames, and its encoder must relearn.
