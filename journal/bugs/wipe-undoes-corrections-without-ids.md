# A file that is ingested after a restore or a wipe undoes corrections

- State: fixed
- Rank: 2
- Scripts: `reingest_undoes_relabelling_without_ids`, `upgrade_and_wipe_restore_deleted_rows`, `wipe_restores_deleted_rows_of_resumed_log`, `wipe_undoes_relabelling_of_earlier_source`, `class_change_undoes_relabelling_after_wipe`
- Found by: an independent model that tested the fixes of storage, and one that tested those of upgrades
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[reused-class-name-changes-relabelling]`, `tests/storage/test_corrections.py::test_later_source_of_a_path_keeps_its_corrections`, `tests/storage/test_corrections.py::test_moved_file_with_a_recurring_reading_keeps_its_rows_and_corrections`, `tests/storage/test_corrections.py::test_resumed_log_keeps_its_corrections_over_a_wipe`, `tests/storage/test_corrections.py::test_deletion_of_release_0_3_0_outlasts_a_wipe`, `tests/storage/test_corrections.py::test_source_of_release_0_5_0_keeps_its_id_over_a_wipe`, `tests/storage/test_corrections.py::test_second_copy_of_a_corrected_row_in_a_joined_file_is_skipped_after_a_wipe`, `tests/storage/test_corrections.py::test_edited_label_does_not_store_a_deleted_row_with_a_recurring_reading_after_a_wipe`, `tests/storage/test_correction_model.py`, `tests/storage/test_corrections.py::test_joined_file_returns_no_copy_of_equal_rows_that_were_all_corrected`, `tests/storage/test_corrections.py::test_moved_log_keeps_the_equal_rows_that_it_gained_after_a_deletion`, `tests/storage/test_corrections.py::test_correction_reaches_a_backup_between_an_export_and_a_moved_file`, `tests/storage/test_corrections.py::test_second_copy_of_a_deleted_recurring_row_in_a_joined_file_is_skipped_after_a_wipe`

## How it showed

`ingest` exited with 0, and stored 200 deleted rows again, or gave 300 samples their withdrawn labels.

## Cause

A record was found only by its id. A source's id depends on the store's state and on the release that created it, and `resume` gives a sample a second key.
The hashes of labels depend on the keys of the classes, which a wiped store assigned anew.

## Fix

- A record names its source, and the import makes that the latest source of the name. The same file then gets the same ids.
- A relabelled sample that the store lacks becomes a history with `is_missing`. A row finds it by any of its keys, or under `skip` by its readings and one of its labels.
- A backup may have a source's row under another key. A record applies to it if its readings are unique in both stores. The seeded test found this case for 10 of 90 seeds; 180 seeds now pass.
- An imported history pairs with one row under `skip`, preferably that at its row index (`storage/imported_rows.py`). If its readings recurred, it makes no other row a surplus copy, since the store lacks those samples too. If no sample with its content was left uncorrected (`has_uncorrected_copy`), a further row of that content is skipped, or refuses the file if the readings recurred. Skipping those too lost the rows that a log at a stop had gained since.
- An export's rows enter the index of readings at once. Otherwise a backup that had them from an export got no correction of a moved file, and the reverse.
- A row with the index and the recurring readings of a deleted one, but another label, refuses the file unless another row repeats the deleted one.
- The file's header has the class keys and the layouts of old digests, and an empty store takes them. A renamed class is found by its key.

## Cost

Deleting 50,000 rows without ids took 3.7 s of CPU time instead of 2.5, and importing their records 3.2 s instead of 1.3 (one run on a loaded machine).
A moved file that has a corrected row needs `--equal-rows skip`, as it does without a wipe.
After a wipe, a moved log needs `resume` if all its rows of one content were corrected, and it has gained more.

## Limit

If only some of several equal rows were corrected, a joined file gets each correction once. Its further copies equal a sample that the operator has kept, so no withdrawn content returns.
A recurring row whose label and index have both changed has nothing left that identifies it.
