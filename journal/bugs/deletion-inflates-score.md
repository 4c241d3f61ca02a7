# A deletion moves the held-out blocks onto trained rows

- State: fixed
- Rank: 2
- Promises: P34, P112
- Scripts: `deletion_inflates_held_out_score`
- Found by: an independent model that tested histories of requests
- Tests: `tests/model/test_repeated_scenes.py::test_deletion_holds_out_no_row_that_has_trained`

## How it showed

Deleting 10 samples made the status say 100 for a true 59.

## Cause

The blocks followed from the rows' indices, and nothing recorded which rows had trained.

## Fix

A row can become held out only when it is new (now [as ranges of sequences](../held-out-state.md)). Release 0.4.0 stored 96 markers, from which a start
found the blocks again. The script gives 74 ± 19 before and after.
`mesh_gain` is computed on the same rows; it was not measured again.

## Cost

1.2 kB in each checkpoint. A block from which rows are deleted while the node is stopped is no longer scored.

## Attempts that failed

Storing a key for every row made the checkpoint grow with the samples.
