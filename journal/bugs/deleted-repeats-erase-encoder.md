# Deleting a parked vehicle's frames counts as deleting the whole site

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that read the core
- Tests: `tests/sync/log/test_withdrawn_repeats.py`

## How it showed

A holder had 1,000 distinct samples and 3,000 repeats of one scene. After a deletion or a relabelling of the repeats, it reported all its labels as deleted. The log of a large holder retrains from such a report.

## Cause

The store counts withdrawn rows. The tracker subtracted those from the holder's label count, in which all repeats of a scene are one.

## Fix

A holder with repeats stores hashes of the readings and labels of up to 128 of its scenes. The fraction of them that has gone limits the withdrawn count.
The limit is two standard errors above that fraction, and never below the fall of the label count.

## Cost

Up to 640 bytes in a checkpoint for each log. Withdrawn repeats still count as about 1% of the holder's labels. At a holder with repeats, a relabelling of under 3% of the scenes can count as fewer,
and so can a deletion of samples that have left the training buffer. The first round after a wipe has no hashes, and counts rows.
