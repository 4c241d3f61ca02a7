# A return to 0.5.0 drops the relabellings of samples that the store lacks

- State: fixed
- Rank: 3
- Scripts: `return_to_earlier_release_drops_relabellings`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_corrections.py::test_return_to_release_0_5_0_keeps_the_corrections_of_samples_that_the_store_lacks`

## How it showed

A wiped node ran 0.5.0 for one round, and was upgraded again. Its file then stored two relabelled samples with their old labels.

## Cause

[The store's corrections replaced the file](second-upgrade-repeats-corrections.md), which alone had those labels. Release 0.5.0 had also dropped `has_absent_corrections`.

## Fix

The new file keeps the records of missing samples, and the upgrade derives that flag from the histories.

## Cost

Such an upgrade reads all histories once.
