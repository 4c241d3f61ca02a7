# A node does not regain its score after the deletion of a large wrong ingest

- State: open
- Rank: 2
- Promises: C41
- Scripts: `deleted_wrong_labels_leave_lower_score`
- Found by: an independent model that tested the known bugs (B51)
- Expected to fail: `tests/node/test_deleted_ingest.py`

## How it showed

A node with 1,000 labels ingests 1,600 of another site, and deletes them 16 rounds later. These are its simulated losses 57 rounds after the deletion. Real processes lost 2 to 4 points.

| | seed 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| a stable link | 1 | 2 | 3 | 0 | 5 |
| a link that is up and down for 4 rounds in turn | 4 | 4 | 7 | 6 | 5 |

## Cause

The retraining erases the weights only by the deleted fraction of the labels, so they keep a part of what they have memorised.
That is not the whole cause, since a full erasure also ends lower. The node's snapshots from before the ingest leave once its labels have doubled.

## Attempts that failed

Erasing all of the weights gave losses of 0 to 3 points with the stable link, and 0 to 4 with the other. It would also erase all that absent holders have taught.

[A snapshot of `local`](deletion-lowers-present-holder.md) after the retraining got no weight. On seeds 2 and 3 it scored 66.7 and 61.6, against 70.6 and 63.6 for the served model.

Not tried: keeping a snapshot that predates all deleted rows. A node cannot tell that its own deletion was the only reason for a retraining, and the snapshot may have learned another holder's deleted labels.
