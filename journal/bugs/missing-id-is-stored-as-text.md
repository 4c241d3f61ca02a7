# A missing id in a CSV file is stored as the id `NA`

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested files and deployment, as a lead
- Tests: `tests/runtime/test_file_content.py::test_missing_id_among_numeric_ids_is_refused`

## How it showed

A column with `1.0`, `NA` and `3.0` gave those three ids. The same rows from a file without the gap were stored again as `1` and `3`.

## Cause

Any text is an id, and one such cell ends the conversion of the others to integers.

## Fix

A word for a missing value among integer ids is refused, with its line. Among other text it is still an id.

## Cost

Such a file needs an id for each row.
