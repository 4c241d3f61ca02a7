# A relabelling exceeds the sample limit, and a stopped node refuses where a running one evicts

- State: fixed
- Rank: 3
- Promises: P82
- Scripts: `relabelling_exceeds_sample_limit`, `stopped_ingest_ignores_evict_oldest`
- Found by: an independent model that tested storage
- Tests: `tests/storage/test_repeated_ingest.py::test_added_labels_are_no_withdrawal_and_count_against_the_limit`, `tests/storage/test_repeated_ingest.py::test_stopped_node_evicts_the_first_rows_of_a_file_above_the_limit`

## How it showed

Late labels took the samples to three times the limit. A file of twice the limit was refused under `evict_oldest`.

## Cause

A relabelling never checked the limit. A transaction never evicted its own rows, and a stopped node's transaction is the
whole file.

## Fix

A relabelling that adds bytes evicts or is refused. A stopped node may evict a file's first rows.
