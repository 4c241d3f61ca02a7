# Rows without ids that an earlier release deleted return after a task is removed

- State: given up: A file without ids whose rows were all deleted before 0.4.0 returns if its first ingest after the upgrade has fewer arrays, and any row deleted then can return if it lacks a late label, so ingest such files once before changing the node.
- Rank: 2
- Promises: P89
- Scripts: none
- Found by: a compatibility test of format 4
- Tests: `tests/compatibility/test_earlier_corrections.py::test_wholly_deleted_file_without_a_removed_task_stays_deleted`, `tests/compatibility/test_earlier_corrections.py::test_file_without_ids_is_refused_until_it_has_been_ingested_with_its_removed_task`, `tests/storage/test_class_changes.py::test_tombstone_of_an_earlier_release_holds_after_a_reordering`

## How it showed

In the stores of 0.2.0 and 0.3.0, the first ingest after the upgrade stored the deleted rows again, if the node had lost
a task and the file had no ids.

## Cause

Those releases kept only hashes of the whole row and of its id, which was itself a digest of the whole row.

## Fix

Two cases are fixed. A file that lacks an array is refused if it repeats samples of an earlier release and has unknown
rows next to them. After a reordering or an insertion of classes, a row is compared in their first order.

A file of which no sample remains cannot be recognised: every hash of it depends on values that the node is not sent.
Refusing all such files would refuse every new recording for good. One ingest of the complete rows converts their
tombstones to histories, after which the configuration may change.

## Cost

A file from before the upgrade that has grown and lacks an array is also refused once, if the earlier release deleted or
relabelled anything. `--restore-deleted` stores it.
