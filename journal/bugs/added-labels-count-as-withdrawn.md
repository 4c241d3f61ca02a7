# Adding a missing label counts as a withdrawal

- State: fixed
- Rank: 2
- Promises: P30, P63
- Scripts: `added_labels_count_as_withdrawn`
- Found by: an independent model that followed up leads
- Tests: `tests/storage/test_repeated_ingest.py::test_added_labels_are_no_withdrawal_and_count_against_the_limit`

## How it showed

After `PATCH` added the labels of a second task, every node served `local`, 6 points lower.

## Cause

Every changed sample raised `withdrawn_sample_count`.

## Fix

Only a sample whose label is replaced or removed counts. The trainer reloads after any change.
