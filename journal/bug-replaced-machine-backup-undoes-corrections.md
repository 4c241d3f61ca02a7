# The backup of a replaced machine undoes the new machine's corrections

- State: fixed; open after a restore of a machine image
- Rank: 2
- Scripts: `backup_of_replaced_machine_undoes_deletion`, `later_restore_undoes_deletion`
- Found by: an independent model that tested the clients, and one that tested the operator's tools
- Tests: `tests/storage/test_corrections.py::test_backup_of_a_replaced_machine_gets_the_corrections_of_the_new_one`

## How it showed

A restore brought back deleted samples and a replaced label, although `identity.key.corrections` had their records.

## Cause

`correction_version` starts at 0 on a new machine, so the backup's higher value counted as current.

## Fix

A store's first correction draws a random `correction_lineage`, and so does a store whose file is missing. A store of another lineage than the file applies all records [that it lacks](bug-return-to-machine-undoes-corrections.md), joins that lineage, and copies its own corrections to the file.

## Cost

Such a restore writes all records once. If both have corrected one sample, the file's state wins.

## Open

A machine that is restored from an image with its file keeps the lineage. If a backup from after that image is restored later, its version can still hide the corrections made between the two restores. `test_backup_from_after_a_machine_image_gets_the_corrections_of_the_restored_machine` is expected to fail.
