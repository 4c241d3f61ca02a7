# A bystander's backup, or a holder that leaves at a deletion, brings the deleted labels' branch back

- State: fixed
- Rank: 2
- Promises: P60, P63
- Scripts: none
- Found by: a model that tested its own attempt at [another fix](restart-in-partition-shares-deletion.md), in the simulator
- Tests: `tests/sync/log/test_departures.py::test_bystanders_backup_does_not_undo_a_deletion`, `tests/sync/log/test_deletion_forks.py::test_holder_that_missed_a_deletion_loses_although_the_holder_that_retrained_is_down`

## How it showed

A node replaced 3,000 labels by 450, and the sequencer later changed. A node with 20 labels was then restored from a backup of before
the deletion, and the whole fleet followed its branch. That lasted two rounds if the deleting node was up, and otherwise for as long as we watched.
A holder that was cut off in the two rounds before the deletion's entry had the same effect.

## Cause

If no holder left between an ingest and its deletion, the branch assumed that no other has those labels, so the deletion counted only against itself.
A backup copies a branch without a departure, and a survey shows a departure up to two entries late.

## Fix

Such a deletion names its term and the round of the last departure. It counts in full for a head of that term from between the two.
A deletion also counts as shared if its own entry or the next lacks a holder.

## Cost

Entries and announcements grow by one byte, and by up to 11 after such a deletion.
A restored node that [first appends entries of its own](cut-off-backup-undoes-deletion.md) still wins, as does a backup from
[before an earlier deletion](second-deletion-lets-backup-win.md).

## Attempts that failed

None.
