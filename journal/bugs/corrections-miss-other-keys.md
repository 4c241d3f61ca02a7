# After a wipe, a correction can miss its row in a backup, or apply to a new recording

- State: open; fixed for the first case
- Rank: 2
- Found by: [running the deleted tests of release 0.5.1](../test-review-0.6.0.md)
- Tests: expected to fail: `tests/storage/test_other_keys.py::test_corrections_reach_a_backup_that_has_their_rows_under_other_keys`, `tests/storage/test_other_keys.py::test_new_recording_keeps_a_row_with_the_key_and_readings_of_a_deleted_one`

## How it showed

Release 0.5.1 passed all three cases. Each needs rows without ids and a wipe.

| history | result |
| --- | --- |
| A backup has rows from an export. After a wipe, their file is ingested from another path and corrected. Then the backup is restored. | The deleted row returns, and the relabelled one has its earlier label. |
| The same with a backup from before 0.5.0, whose ids are digests | The same |
| A row is deleted, and the store is wiped. A new recording at that path has the same readings at that index, as in a stop. | That row is skipped. A relabelled one would give it its label. |

## Cause

[A correction follows a key](../sample-keys.md), and no longer the content. `CorrectionWriter._find_copy` extends it only to an indexed sample with a row index. Samples with an export's ids were not yet indexed, and digests have no row index.
In the third case, the wiped store knows only the corrected rows of the source. They all match, so nothing contradicts the file.

## What a fix needs

The first case is fixed: a store indexes its samples before it applies the corrections file, unless the disk has less than four times the database's size free.
The other two need a comparison of content, which the declared keys removed on purpose. Applying a record to the only digest with its readings was tried and dropped.
Without the row index, a position that two drives share by chance would delete the wrong sample.
