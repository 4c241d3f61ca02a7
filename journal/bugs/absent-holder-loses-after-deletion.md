# A holder that missed a large deletion loses 3 to 5 points

- State: fixed
- Rank: 2
- Scripts: `large_deletion_lowers_absent_holders_score`
- Found by: an independent model that tested the known bugs
- Tests: `tests/node/test_unlearning.py::test_absent_holder_has_trained_its_local_model_when_its_earlier_model_leaves`

## How it showed

About 24 rounds after its return, the holder lost 2.8 to 3.9 points on real processes. In the test's fleet it fell from 92.3 to 87.4.

## Cause

Its earlier model has learned the deleted labels, and leaves after 24 entries. The retrained log does not regain that model's score: its held-out score stayed between 84 and 87
for 100 rounds. `local` was better, but trained so rarely that the node selected it only about 35 rounds after the fall.

## Fix

While such a model is significantly better than the retrained log, `local` takes up to 16 updates in each round. The usual comparison can then select it in the round in which
the earlier model leaves. In the test's fleet the holder now goes from 92.3 to 91.5, and ends at 90.7.
If `local` is not significantly better then, [a snapshot of it](deletion-lowers-present-holder.md#fix) takes the slot. Without that, the holder ended at 87.9 under some roundings.

Selecting `local` at once displaced the better snapshot, and gave 90.3 while the earlier models could still serve. Keeping those until the log is as good would serve the deleted labels without a time limit.
Only a holder that [has used its privacy budget](deletion-erases-spent-holders.md) does that.

## Cost

The holder trains `local` in a burst, until each job is late, and may then serve it with `encoders_in_sync` false. It still loses what the other holders' labels had added.
A node with a costly encoder has no `local`, and keeps the whole loss.
