# Just past a million evictions, a repeated `ingest` stores every row again

- State: fixed
- Rank: 2
- Scripts: `forgotten_rows_restore_all_evicted_rows`
- Found by: an independent model that tested large workloads
- Tests: `tests/storage/test_samples.py::test_forgotten_rows_of_a_repeated_file_expire_none_of_its_other_rows`

## How it showed

A log of 1,060,000 rows was stored again in full, and a relabelled sample got its old label.

## Cause

Each eviction expired the oldest history. Storing the file's forgotten first rows thus expired the rows behind them,
through the whole file.

## Fix

A history expires only if it was already beyond the million an hour earlier. That also holds across the requests of one
file. Each write expires at most twice its own rows and evictions.

## Cost

Up to two further hours of histories. Rows beyond the million are still stored again, and so can the others be if one
`ingest` takes over an hour.
