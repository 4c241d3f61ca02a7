# A backup in which a sample is relabelled ignores its deletion by 0.5.0

- State: fixed
- Rank: 2
- Scripts: `relabelling_undoes_earlier_release_deletion`, also with `--one-machine`
- Found by: an independent model that tested the storage fixes
- Tests: `tests/storage/test_corrections.py::test_relabelling_on_a_spare_machine_undoes_no_deletion_by_release_0_5_0`

## How it showed

Release 0.5.0 deleted a sample. After the upgrade, a spare machine's backup in which it was relabelled brought it back. No release had this bug.

## Cause

A history with more relabellings than a record of 0.5.0 counted as its continuation, also if the record was a deletion.

## Fix

Only a deleted or a restored sample continues a deletion.

## Cost

None.
