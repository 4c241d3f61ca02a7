# The row with pandas' index name becomes an empty sample

- State: fixed, except for the case under Limit
- Rank: 3
- Scripts: none
- Found by: an independent model that tested sample files, as a lead
- Tests: `tests/runtime/test_sample_files.py::test_index_name_below_two_header_rows_is_no_sample`; expected to fail: its case `named levels`

## How it showed

A CSV file with a header, a row of units, the row `frame,,,` and one sample gave two samples.

## Cause

Only the first row below the header could be skipped.

## Fix

A row directly below the units is skipped too if it has only text without digits, in the columns before the first heading.
The first fix allowed any column that is not read. An independent tester showed that it skipped a log's row `no fix,,,`, so that a rolling log was refused.

## Cost

The rows of such a file get lower indices. If an earlier release has stored it without ids, its next ingest needs `--equal-rows skip`.

## Limit

If the column levels have names, the first column has a heading. The index name then looks like a log's status without readings, and stays an empty sample, which does not train.
