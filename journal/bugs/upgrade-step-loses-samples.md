# The changelog's step for misread CSV files leaves a node without samples

- State: fixed
- Rank: 1
- Promises: P89, P152
- Scripts: `upgrade_step_loses_samples`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_repeated_ingest.py::test_value_that_a_deleted_sample_lacked_does_not_restore_it`

## How it showed

`samples delete --all` and `ingest` of the same file left 0 of 300 samples.

## Cause

`ingest` skips deleted rows, and the step did not name `--restore-deleted`. Rows that had been read without a label were
skipped too.

## Fix

The step names the option. A row that gives a deleted sample its first label counts as corrected content.
