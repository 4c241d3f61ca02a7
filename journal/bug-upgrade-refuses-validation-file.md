# An upgraded node refuses a validation file of linear powers that may be dB

- State: given up: Linear beam powers whose maximum is 6 to 150 may need `power_unit = "linear"`; without it, `ingest` refuses them, and a node with them in its `validation_file` does not start.
- Rank: 2
- Promises: P111, P152
- Scripts: `upgrade_refuses_validation_file`
- Found by: an independent model that tested the fixes
- Tests: `tests/tasks/test_beam_powers.py::test_linear_powers_that_release_0_3_0_took_need_no_unit`

## How it showed

A node of 0.3.0 whose `validation_file` had real powers in percent migrated its database, and then exited at each start
with an error that names `power_unit`.

## Cause

The fix of bug-positive-decibels.md. Such a row and one of ratios in dB can have the same values.

## Fix

No rule can read both rightly. The refusal stays, since the other choice reports a score that is 35 points too high.
Setting `power_unit` is an upgrade step.
