# Rows without ids that an earlier release deleted return after a task is removed

- State: fixed
- Rank: 2
- Promises: P89
- Scripts: none
- Found by: a compatibility test of format 4
- Tests: `tests/compatibility/test_earlier_corrections.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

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
