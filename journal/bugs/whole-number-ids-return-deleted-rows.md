# A file of whole-number ids returns rows that were deleted under ids with several decimals

- State: fixed
- Rank: 2
- Scripts: `whole_number_ids_restore_deleted_rows`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_corrections.py::test_whole_number_ids_find_their_rows_with_any_number_of_decimals`

## How it showed

A log had ids such as `1700000000.000`. Its copy with one row a second was stored again, with the deleted row.

## Cause

The copy's ids lose their zeros, and an ingest looked only for one zero.

## Fix

It looks for up to nine, as a relabelling does.

## Cost

A new integer id takes nine hashes and one query, where it took one hash and two queries.
