# An upgraded node refuses linear powers or an adapter that release 0.3.0 took

- State: fixed
- Rank: 2
- Promises: P101, P111, P152
- Scripts: `upgrade_refuses_validation_file`
- Found by: an independent model that tested the fixes
- Tests: `tests/tasks/test_earlier_fleet_input.py`, `tests/tasks/test_beam_powers.py::test_one_row_in_the_range_of_decibels_does_not_refuse_linear_powers`

## How it showed

A node of 0.3.0 whose `validation_file` had real powers in percent migrated its database, and then exited at each start
with an error that names `power_unit`. An adapter that resamples a few columns was refused too.

## Cause

The refusals of positive-decibels.md and adapter-mixes-columns.md applied to existing fleets. Real powers in
percent and ratios in dB can have the same values, so no rule on the values reads both rightly.

## Fix

Both refusals need `strict_input`, which `init` writes and which an existing fleet lacks. A new fleet also accepts a row
in the range of dB if the median row of its batch is outside that range.

## Cost

An existing fleet reads positive dB as linear, as its documents said, until it sets `power_unit` or `strict_input`. A new
fleet with linear powers in the range of dB needs `power_unit = "linear"`.
