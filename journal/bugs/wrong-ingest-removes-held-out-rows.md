# After the deletion of a wrong ingest, a node has no score and keeps a spoiled local model

- State: fixed
- Rank: 2
- Promises: C39, C41
- Scripts: `deleted_wrong_labels_leave_lower_score`, seed 1
- Found by: an independent model that tested the known bugs (B51)
- Tests: `tests/data/test_held_out.py::test_early_blocks_outlast_a_large_ingest_that_is_deleted_again`, `tests/node/test_corrected_labels.py::test_serving_local_model_retrains_at_the_recovery_rate_unless_the_job_is_late`

## How it showed

A node with 1,000 labels ingested 1,600 wrong ones, and deleted them 16 rounds later. In three of four runs of real processes it ended at 62 to 67 points, after 72 or 73.
The two of those whose statuses we read served `local` to the end, and had no `held_out_score`.

## Cause

- Above 1,200 rows, a node trained on its early held-out blocks. Its later blocks left with the wrong rows, and a sample is held out on arrival or never.
  So it had no rows on which to compare, and kept the `local` that the wrong labels had selected. That concerns every node with under 400 remaining rows, and larger ones by chance.
- The encoders that replace such a `local` took one update in a round: 82 rounds for 1,000 rows.

## Fix

The early blocks stay until the node evicts rows. The replacing encoders take up to 16 updates in a round, like those after a wipe.
Two runs then ended at 69 and 70, after 73 and 74. [The rest of the loss](deleted-ingest-leaves-lower-score.md) is open.

## Cost

A node that has grown past 1,200 rows keeps about 45 more from its encoders' training. Its heads still fit them.
After a large deletion, `local` takes up to half of each round for a few rounds.
