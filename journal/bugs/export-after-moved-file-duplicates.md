# An export stores rows again that the node has under another source

- State: fixed
- Rank: 3
- Scripts: none
- Found by: a model that read the storage code
- Tests: `tests/storage/test_corrections.py::test_export_from_before_a_wipe_repeats_no_row_of_the_moved_file`, `tests/storage/test_corrections.py::test_export_with_exact_laps_is_stored_after_a_wipe`, `tests/storage/test_corrections.py::test_export_of_another_recording_may_share_readings_with_a_stored_file`

## How it showed

After a wipe, a node ingested a file of 20 rows without ids from a new path, and then the rows of its earlier export. It had 40 samples.

## Cause

An export's rows have ids, and a row with a new id was not compared with other samples.

## Fix

A request is refused with the remedy if two of its new rows with different readings equal those of a stored file at the same row indices (`exported_copies.py`).
A source does not count if [over a quarter of its rows differ](discrete-export-is-refused.md), if it is in the same request, or if only exports have supplied it. So an export with exact laps still fills an empty node, in any number of requests, and an equal stop is no copy.

## Cost

Each new row of an export needs a lookup in the index of readings. An export with an exact lap of a file that the node has ingested is refused, unless the same request has a row of that file. It needs `--columns id=` and `--equal-rows`.
Like other rows with ids, a copy at other indices or with other labels counts as new, and so does a request with only one distinct reading.
