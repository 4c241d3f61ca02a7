# Encoders that await their retraining become earlier models

- State: fixed
- Rank: 2
- Promises: P88, P109
- Scripts: `private_copy_keeps_corrected_labels`
- Found by: the model that examined why that script failed on some runs
- Tests: `tests/node/test_slots_after_relabelling.py`

## How it showed

The script's failures had been put down to load. But with a commit in every round, the node stayed at 54 to 61 after the relabelling,
where its retrained `local` encoders alone score 64. One run did not improve in 200 further rounds.

## Cause

A relabelling drops the earlier models, and [retrains `local`](private-copy-keeps-wrong-labels.md) for 27 rounds.
After 6 and 12 of those, the node took the old encoders as earlier models again. They kept 65% of the weight.

## Fix

A node takes no earlier model from `local` while that is retrained. Six runs of the script, on one or two cores, all scored 64.0.

## Cost

Such a node serves `local` alone for those rounds. The script still fails if the machine is too loaded for 27 commits in 50 rounds.
