# A restore deletes samples that nobody has deleted

- State: fixed
- Rank: 2
- Scripts: `restore_deletes_samples_with_reused_keys`, `restore_deletes_restored_samples`
- Found by: an independent model that tested the fixes of storage
- Tests: `tests/storage/test_corrections.py::test_correction_of_other_readings_under_the_same_key_leaves_the_backup_alone`, `tests/storage/test_corrections.py::test_row_that_was_restored_with_a_corrected_label_stays_stored`, `tests/storage/test_corrections.py::test_id_that_was_restored_with_other_readings_takes_those_again_but_not_the_deleted_ones`, `tests/storage/test_corrections.py::test_running_node_records_a_restoration_before_it_answers`, `tests/storage/test_correction_model.py`

## How it showed

After a wipe, a second drive got the keys of the first and was deleted. A restore of the first drive's backup then deleted all its 300 samples.
A restore also deleted 300 samples that `--restore-deleted` had stored again. No release had this bug.

## Cause

`identity.key.corrections` had one record for each id. An id can name other readings, and a sample that is restored through an alias changes its id.

## Fix

The file has one record for each sample, with all of its keys. A record applies only to a sample with one of those keys and its readings, and for a source's row also
one of its labels. A restoration with other readings starts a second record: the deleted readings stay deleted, and a plain `ingest` stores the new ones again.
A restoration is in the file before the node answers.

## Cost

A backup has only the earlier readings of such a sample, so the restored node lacks it until its file is ingested again.
