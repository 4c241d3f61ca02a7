# A wiped node whose samples return after its first round never retrains its local model

- State: fixed
- Rank: 1
- Scripts: `local_model_faults --variant late`
- Found by: an independent model that tested the selection of models
- Tests: `tests/node/test_lost_local_model.py::test_rounds_before_the_samples_return_take_no_updates_of_the_recovery`

## How it showed

A real node with 1,000 labels served `local` at 89 points. It was wiped, and got its samples 3 rounds after its start.
It then served `shared` at 24 to 27 points, for all 70 rounds that were measured.

## Cause

A trainer without samples returns empty updates, which tell a log that all samples were deleted. `LocalModel` counted them as its own, so its number of due updates became negative.
Once [a round of the recovery](wipe-discards-local.md) could take all 82 updates, one round without samples cancelled all that the samples later earned.

## Fix

Only an update on samples counts, and a round without samples ends after one fit. The same node, also cut off, first answered at 89 points.

## Cost

None: the node waits for the retraining as it does when its samples precede its first round.
