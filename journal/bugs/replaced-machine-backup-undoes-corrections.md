# The backup of a replaced machine undoes the new machine's corrections

- State: fixed
- Rank: 2
- Scripts: `backup_of_replaced_machine_undoes_deletion`, `later_restore_undoes_deletion`
- Found by: an independent model that tested the clients, and one that tested the operator's tools
- Tests: `tests/storage/test_corrections.py::test_backup_of_a_replaced_machine_gets_the_corrections_of_the_new_one`, `tests/storage/test_corrections.py::test_backup_from_after_a_machine_image_gets_the_corrections_of_the_restored_machine`, `tests/storage/test_corrections.py::test_restore_after_a_machine_image_keeps_the_later_label_of_the_backup`, `tests/storage/test_corrections.py::test_backup_that_precedes_every_remembered_lineage_gets_all_corrections`

## How it showed

A restore brought back deleted samples and a replaced label, although `identity.key.corrections` had their records.

## Cause

`correction_version` starts at 0 on a new machine, so the backup's higher value counted as current.

## Fix

Each opening of a store draws a random lineage for its corrections, and each record names its own. A store keeps its version of each lineage (`lineage_versions`), and applies the records [that it lacks](return-to-machine-undoes-corrections.md).
If it has corrections that the file lacks, it then copies its own to the file.

A first fix drew one lineage for each store. A machine that was restored from an image continued it, so a backup from after that image hid the corrections of the restored machine.

## Cost

Such a restore writes all records once. If both have corrected one sample, the file's state wins.
Each transaction rewrites up to 32 lineages, of about 12 bytes each. A backup that is older than all of them repeats every record, and each import decodes every record.

## Limit

A virtual machine that resumes from a snapshot of its memory continues its lineage until the node restarts.
