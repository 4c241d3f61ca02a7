# The default adapter averages coordinates with intensity

- State: fixed
- Rank: 3
- Promises: P101
- Scripts: `default_adapter_averages_coordinates`
- Found by: an independent model that followed up leads
- Tests: `tests/data/test_adapter_columns.py::test_other_columns_or_channels_are_refused`

## How it showed

With a cloud of 4 columns for an encoder of 3, 33 of 300 beams changed with the intensity.

## Cause

Every axis was resampled like pixels.

## Fix

The adapter is refused if it would resample up to 7 columns, or between 3 and 4 channels.

## Cost

A node with such an adapter does not start until it has a factory that selects the columns. A fleet of an earlier
release has no such check (upgrade-refuses-validation-file.md).
