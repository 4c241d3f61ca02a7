# A return to an earlier machine deletes restored samples and undoes relabellings

- State: fixed; no release had it
- Rank: 1
- Scripts: `failback_undoes_corrections`
- Found by: an independent model that tested the fixes of storage
- Tests: `tests/storage/test_corrections.py::test_return_to_an_earlier_machine_keeps_the_corrections_of_both`

## How it showed

A node moved to a spare machine by a backup, restored 20 deleted samples and changed a label there, and moved back. It then had 30 of 50 samples, and the earlier label.

## Cause

The spare started a new [lineage](replaced-machine-backup-undoes-corrections.md), so the first machine applied all records of its older file again.

## Fix

A store and its file keep their version of each lineage (`lineage_versions`). Only later records of that lineage apply.

## Cost

Two integers for each change of machine. If both machines have corrected one sample since the backup, the file's state wins.
