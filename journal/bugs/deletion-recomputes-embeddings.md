# One deletion stops the commits of a node with a costly encoder

- State: fixed
- Rank: 2
- Promises: P86, P106
- Scripts: `one_deletion_stalls_commits`
- Found by: an independent model that tested histories of requests
- Tests: `tests/model/test_repeated_scenes.py::test_deletion_keeps_the_embeddings_of_the_other_rows`

## How it showed

Deleting one of 1,100 samples stopped commits for 5 rounds.

## Cause

The caches were keyed by row numbers, and a reload gave every row a new one.

## Fix

They are keyed by a digest of the readings.

## Cost

None measured.
