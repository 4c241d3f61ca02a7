# A deletion or a pin that was refused for a failed sync takes effect after a restart

- State: fixed
- Rank: 1
- Promises: P36, P74, P144
- Scripts: `refused_deletion_applied_after_restart`, `failed_pin_applies_after_kill`
- Found by: independent models that tested storage and the operator's tools
- Tests: `tests/storage/test_disk_faults.py::test_change_whose_sync_failed_is_not_applied_after_a_kill`, `tests/storage/test_disk_faults.py::test_store_serves_nothing_while_a_restart_could_apply_a_refused_change`, `tests/storage/test_store_model.py::test_store_equals_its_model`

## How it showed

With `fdatasync` failing, a deletion got 503 and the node still listed 500 samples. After a restart it had none.

## Cause

SQLite leaves the complete transaction in the write-ahead log, and its recovery commits it.

## Fix

Before it reports the error, the store truncates the log to the committed frames, and syncs it. If that sync fails too,
the error says that a power cut may still apply the change. If the truncation fails, the error says so of a restart, and
the store refuses reads as well as writes until a truncation succeeds.

## Cost

On a disk that refuses the truncation, samples cannot be listed over HTTP. Predictions continue.

## Attempts and alternatives

An empty transaction would overwrite the refused frames, but not at the start of a log, where SQLite first syncs the
header. It was not built.
