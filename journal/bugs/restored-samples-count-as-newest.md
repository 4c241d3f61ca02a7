# Restored samples count as the newest, which reverses a drift correction

- State: fixed
- Rank: 1
- Promises: P89, P113
- Scripts: `restored_samples_reverse_drift_correction`
- Found by: an independent model that tested files
- Tests: `tests/storage/test_repeated_ingest.py::test_restored_samples_keep_their_id_position_and_time_beside_a_relabelled_one`, `tests/storage/test_repeated_ingest.py::test_corrected_row_takes_the_position_of_its_deleted_sample`

## How it showed

Deleting and restoring the rows from before an antenna was turned took the score from 100 to 0.

## Cause

A restored row was appended.

## Fix

A sample's history keeps its sequence and time of arrival, and a restored row gets both back. A deleted row that returns
with its id and a corrected label gets its sequence. The trainer then reloads its samples. Rows that an earlier release
deleted have no recorded position, and are still appended.

## Cost

A deletion by age selects a restored sample again.
