# After a wipe, a file's label replaces the one that `relabel` gave to an unlabelled sample

- State: fixed
- Rank: 2
- Scripts: `wipe_replaces_label_of_later_task`
- Found by: an independent model that tested the fixes of storage, and one that tested the operator's tools
- Tests: `tests/storage/test_corrections.py::test_label_that_relabel_gave_to_an_unlabelled_sample_outlasts_a_wipe_and_a_labelled_file`

## How it showed

The sample had the file's label, and `ingest` reported nothing.

## Cause

A label that the sample never had counted as the user's correction of the file.

## Fix

That holds only if the sample's earlier row had a label of the task. Otherwise the relabelling applies.

## Cost

None: without a wipe, such a row replaces no label either.
