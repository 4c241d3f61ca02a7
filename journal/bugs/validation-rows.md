# A validation file with sparse labels, or one failing row, is ignored

- State: fixed
- Rank: 2
- Promises: P33
- Scripts: `sparse_validation_labels_are_dropped`, `one_failed_row_discards_validation_file`
- Found by: an independent model that followed up leads
- Tests: `tests/node/test_validation_rows.py::test_every_labelled_row_that_the_encoder_takes_is_scored`

## How it showed

The status said 96 where the file gave 0.

## Cause

Rows were chosen before the unlabelled ones were dropped, and were predicted in one call that failed as a whole.

## Fix

Each task's labelled rows get an equal part of the limit, and only a failing row is left out.

## Cost

None measured.
