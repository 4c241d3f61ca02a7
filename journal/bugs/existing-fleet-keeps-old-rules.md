# An upgraded fleet gets some fixes only when its operator turns them on

- State: fixed
- Rank: 2
- Promises: P100, P104, P111
- Scripts: none
- Found by: an independent model that reviewed the tests
- Tests: `tests/tasks/test_earlier_fleet_input.py::test_positive_decibels_are_not_read_as_linear_powers`

## Resolution

Every fleet refuses powers of unknown unit, and a zero output layer gets a new log. Other encoders keep their stored scaling until it is declared anew. See [the manifest](../encoder-manifest.md).

## How it showed

Without `strict_input`, positive dB values are still read as linear powers, and a default adapter still mixes columns.
Before `format_version = 4`, an encoder can still get [the wrong input scale](encoder-gets-wrong-input-scale.md),
[other constants in each process](random-constants-differ-by-process.md) or [no
gradient](zero-output-layer-never-learns.md).

## Cause

Those fixes change what a running fleet's stored labels and weights mean, or refuse its input.

## Fix

The changelog has the two settings.

## Cost

None.

## Attempts that failed

Applying them to every fleet [stopped upgraded nodes](upgrade-refuses-validation-file.md), and took a pinned model
from 75 to 12.
