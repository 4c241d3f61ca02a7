# A partial sweep restores a deleted row, or refuses its file

- State: fixed
- Rank: 1
- Scripts: `partial_sweep_step_restores_deleted_rows`, `relabelled_partial_sweep_blocks_ingest`
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_earlier_files.py::test_deleted_row_whose_label_had_a_nan_stays_deleted`, `tests/storage/test_earlier_files.py::test_partial_sweep_of_a_relabelled_sample_is_skipped`

## How it showed

The changelog's step restored 20 of 60 rows that were deleted under 0.3.0. One sweep that was relabelled under 0.4.0 got its whole file refused with 409.

## Cause

Releases before 0.5.0 discarded a beam label or class probabilities with a NaN. Their ids and histories describe the row without that label, and the store compared the row with it.

## Fix

`find_digested_samples` also tries the row without each such label, after the exact digests. `Row.get_fingerprint` counts a partial sweep as missing
for a sample that arrived without a label and was then relabelled.

## Cost

A store with deletions of 0.2.0 or 0.3.0 hashes each new row without an id twice as often for each beam or classification task.
Class probabilities with a NaN still conflict with a relabelling of 0.4.0, since their conversion replaces the NaN.
