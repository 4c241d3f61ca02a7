# A repeated ingest brings back deleted samples and removed labels after a late label or a change of tasks

- State: fixed
- Rank: 1
- Promises: P89, P91, P98, P138
- Scripts: `repeated_ingest_undoes_corrections`, `removed_task_restores_deleted_samples`, `added_class_restores_deleted_samples`, `removed_label_returns_after_extension`, `relabelled_row_blocks_restore_deleted`, `added_sensor_refused_for_missing_reading`, `previous_ids_stall_commits`
- Found by: independent models that tested storage, files, security and request histories
- Tests: `tests/storage/test_repeated_ingest.py::test_file_from_before_a_late_label_changes_nothing`, `tests/storage/test_repeated_ingest.py::test_file_without_a_removed_array_changes_nothing`, `tests/storage/test_repeated_ingest.py::test_removed_label_of_an_extension_does_not_return`, `tests/storage/test_repeated_ingest.py::test_added_class_converts_the_stored_labels_and_accepts_corrected_rows`, `tests/storage/test_repeated_ingest.py::test_row_without_a_reading_gains_a_sensor_and_loses_it`, `tests/storage/test_store_model.py::test_store_equals_its_model`

## How it showed

The unchanged file stored deleted rows again, duplicated rows without ids, or failed with 409. One request with a wide
`id:previous` stopped commits for 20 s.

## Cause

A tombstone and a derived id hashed the whole row, whose content depends on the node's sensors, tasks and classes. The
store could only try the narrower layouts that it remembered, with ids that the client computed.

## Fix

Format 4 keeps a history for each sample (`storage/sample_history.py`): one hash per reading, and for each task the
labels that arrived and those that replaced them. A row is that sample if no array that both have differs. Labels of two
sizes are compared by class name or index. Those of a task without classes cannot be compared, and count as equal.

A row without an id is found through its readings (`storage/content_matching.py`). The n-th equal row of a file is the
n-th matching sample, so `id:previous` and `layouts` are gone.

A tombstone of formats 2 and 3 becomes a history when its row arrives again. It still hashes a whole row. So a row that
an earlier release deleted is not recognised if it has no id and has since lost an array, if it lacks a label that had
arrived late, or if a class was inserted before its own.

## Cost

CPU seconds for 100,000 samples of 2 values and 32 beams, from one run each on a busy machine: adding them went from 1.4
to 2.9 with ids and from 2.3 to 8.9 without, and repeating that from 0.9 to 3.2 and from 1.2 to 6.2. A sample takes 87
more bytes on disk, or 153 without an id. The migration writes a history for every sample.

## Attempts and alternatives

Ignoring labels of another size would have skipped a deleted row that was corrected to the new class. A first version
did not search the samples of format 1 by content, and stored 80 of 120 rows twice in the compatibility test.
