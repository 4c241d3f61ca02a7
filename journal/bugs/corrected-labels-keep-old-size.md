# After a class is added, relabelled samples stop training

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Promises: P85, P98, P138
- Scripts: none
- Found by: an independent model that tested upgrades
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[corrected-labels-keep-old-size]`

## How it showed

After the documented second ingest, accuracy fell from 97 to 64, and `samples export` failed
(`added_class_drops_relabelled_samples`).

## Cause

An ingest gave labels their new size by storing the file's, which it skips for a relabelled sample.

## Fix

It converts the corrected label by its class, or by its index.

## Cost

A corrected power vector, or a label of a removed class, has no such conversion and must be relabelled.
So must a corrected label from before a class that was added under an earlier release, which recorded no class list.

## Attempts that failed

Converting those by index turned 87 vans into bicycles (`upgrade_shifts_corrected_labels`). Converting only labels with a
recorded correction missed the late labels of 0.3.0 (`upgraded_late_labels_keep_old_size`). Both have tests in
`tests/storage/test_earlier_label_sizes.py`.
Converting an index for a row without a label made the beams of an earlier codebook train
(`new_codebook_revives_old_beam_indices`).
