# A deleted ingest stays the reference of the live score

- State: fixed
- Rank: 3
- Scripts: `deleted_samples_keep_live_reference`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_live_score.py::test_reference_ends_with_the_deletion_of_most_samples`

## How it showed

All of a node's samples, which were another site's, were deleted. Its own were harder, and `live_score_drop` stayed at 40 to 46.

## Cause

The reference is the mean of the earlier live scores, and stays for 8,640 rounds during a drop. No deletion ended it.

## Fix

The reference ends if a job finds more samples deleted or relabelled than half of those that the task then has. The count is stored, so that also holds for an edit of a stopped node.

## Cost

Such an edit also ends the report of a true drop, unless the held-out score still shows it. Many small deletions do not end the reference.
