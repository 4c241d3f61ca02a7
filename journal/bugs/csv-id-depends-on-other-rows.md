# The CSV id 12.0 is read as 12 or 12.0, depending on the other rows

- State: fixed
- Rank: 3
- Promises: P85, P91
- Scripts: none
- Found by: an independent model that tested ingest and the file readers
- Tests: `tests/storage/test_sample_identity.py::test_integer_id_is_the_same_with_a_decimal_point`

## How it showed

A correction file that named only 12.0 got an unknown id (`csv_id_depends_on_other_rows`).

## Cause

The zeros are removed only if every id of the file is an integer.

## Fix

An unknown id is also looked up in its other spelling. Removing the zeros in every file would have changed the ids of
stored samples.

## Cost

A new integer id takes two more lookups. For a stored id, an ingest tries one zero, and a relabelling up to nine.
