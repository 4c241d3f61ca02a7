# Beam powers in positive dB are read as linear

- State: fixed
- Rank: 2
- Promises: P110, P111
- Scripts: `positive_db_read_as_linear`
- Found by: the journal, and reproduced by an independent model
- Tests: `tests/tasks/test_beam_powers.py::test_positive_decibels_need_their_unit`

## How it showed

`evaluate` reported 97 for a true 62.

## Cause

`auto` went by the sign alone.

## Fix

It refuses a positive row whose maximum is 6 to 150 and in which most beams have over an eighth of that, and names
`power_unit`.

## Cost

Real linear powers have that shape too, if their unit puts them in the range. So a fleet of an earlier release has no
such check (upgrade-refuses-validation-file.md).
Linear powers of that shape need `power_unit = "linear"`. Ratios in dB that are clipped to 0 on most beams are still
read as linear.
