# A CSV file that is saved again with 15 digits brings back its deleted rows

- State: fixed
- Rank: 2
- Scripts: `copy_in_other_precision_restores_deleted_rows`
- Found by: an independent model that tested the known issues
- Tests: `tests/storage/test_copies.py`, `tests/cli/test_overwritten_files.py`

## How it showed

After a spreadsheet had saved a file of 300 rows, 200 of them deleted, `ingest` stored about 300 further samples.

## Cause

Rows without ids were compared only by exact hashes.

## Fix

A source's sample also keeps the hash of each float reading in float32, and a quarter of those are indexed. A file is
refused if a run of its rows equals consecutive samples in float32 but not exactly. Single rows do not count, since
float32 resolves a latitude only to about 0.4 m: the test has 20 days of one route, whose rows are all new. The file is
refused and not merged, because a wrong merge would lose rows.

## Cost

Rows without ids are hashed once more, and their index grows by a quarter. The check does not find a copy with fewer
digits than float32, a sorted one, one of under about 12 positions, or a copy of rows that an earlier version stored.
Between other rows, a copy needs 24 positions. With 12 there too, chance runs refused a day of the test's route for 3 of 25 seeds; now they do for 0 of 60.

Since 0.6.0, a copy with fewer digits than float32 is compared with the stored rows of each corrected source, and only corrected samples keep that hash ([sample keys](../sample-keys.md#copies-of-corrected-sources)).
