# Deleted rows without ids are not restored with their corrected labels

- State: fixed
- Rank: 3
- Scripts: `corrected_rows_without_ids_are_not_restored`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_earlier_files.py::test_deleted_rows_are_restored_with_their_corrected_labels`, `tests/storage/test_earlier_files.py::test_corrected_row_is_refused_if_several_samples_have_its_readings`

## How it showed

`ingest --restore-deleted --equal-rows=skip` exited with 0, and restored none of 10 corrected rows.

## Cause

A row paired only with a sample that had had its label.

## Fix

Under `--restore-deleted`, a row that repeats no sample pairs with the only sample that has its readings, if that is deleted. If several have them, the request is refused.

## Cost

With recurring readings, a corrected row that equals another sample in its labels too still counts as a copy of that one.

## Attempts that failed

Pairing any surplus row with a deleted sample of equal readings restored other measurements. The model in `tests/storage/test_sources.py` showed that in 8 of 28 cases.
