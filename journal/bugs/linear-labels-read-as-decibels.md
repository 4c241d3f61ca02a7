# Linear labels without their marker are read as dB

- State: fixed
- Rank: 1
- Scripts: `old_client_corrupts_decibel_labels`, `short_export_is_read_as_decibels`
- Found by: an independent model that tested upgrades, and the journal
- Tests: `tests/runtime/test_normalized_powers.py::test_missing_or_wrong_marker_is_refused`

## How it showed

With `power_unit = "db"`, a beam 25 dB below the best was stored 1 dB below it, for a client of 0.4.0 that sent under 4 rows and for a short export.
One edited row in an export flattened the other 299.

## Cause

`convert_beam_labels` refused only a batch of 4 or more rows that all looked linear.

## Fix

It refuses any unmarked row with a maximum of 1 and no negative value, unless all its values are equal. Feedback marks its rows as dB itself.

## Cost

A file of measured ratios in dB with such a row needs the marker, or a constant added to that row. A client before 0.5.0 cannot send beam labels to a fleet in dB.
