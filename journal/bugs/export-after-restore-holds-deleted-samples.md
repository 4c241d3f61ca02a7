# After a restore, the exports of a stopped node hold deleted samples

- State: fixed
- Rank: 2
- Scripts: `export_after_restore_holds_deleted_samples`
- Found by: an independent model that tested the clients
- Tests: `tests/storage/test_corrections.py::test_commands_that_read_a_restored_store_show_no_deleted_sample`, `tests/runtime/test_erasure.py::test_restored_model_with_sketches_of_deleted_samples_is_not_exported`

## How it showed

`export` wrote the positions of deleted samples, and `samples export` the samples.

## Cause

Commands that only read did not open `identity.key.corrections`.

## Fix

`export`, `samples list`, `samples export` and the selection of `samples relabel` compare the file's header with the store, and first apply what it lacks.

## Cost

These commands write to a restored store once, and fail if they cannot.
