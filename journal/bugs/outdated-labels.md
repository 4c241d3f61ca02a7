# Rows that are kept for a missing output or sensor decide answers with outdated labels

- State: fixed
- Rank: 1
- Promises: P63, P102
- Scripts: `retained_rows_keep_outdated_labels`
- Found by: an independent model that tested the fixes
- Tests: `tests/model/test_outdated_labels.py::test_old_complete_rows_decide_no_answer_for_which_newer_rows_exist`

## How it showed

After a change of the site and 20,000 rows without one horizon, F1 stayed at 62. Without one sensor, requests with both
were 0% right.

## Cause

Two earlier fixes kept the newest rows of each output and each sensor, and fitted one head on all labels of all those
rows.

## Fix

An old row keeps only the labels of the outputs for which it was kept. Rows are no longer kept for a sensor.

## Cost

sensor-outage.md is open again.
