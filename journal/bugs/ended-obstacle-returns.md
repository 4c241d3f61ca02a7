# An obstacle that has gone returns with labels from another area

- State: fixed; no release had it
- Rank: 1
- Promises: C93
- Scripts: `ended_obstacle_returns`
- Found by: an independent model that tested the fixes of labels
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

An obstacle lasted for 100 labels. After 60 more without it, the node scored 100 where it had been.
Labels from another part of the road then took that score to 20 and 0, at a live score of 97 to 100.

## Cause

[An earlier correction](later-labels-undo-correction.md) stayed unless the median later row contradicted it. The kernel's tails, and a few nearly unchanged labels
outside the obstacle's area, let distant rows vote. A dense area then outvoted the few rows from the obstacle's.
A second burst after the obstacle's end could also restore the correction, since only the rows after that burst voted.

## Fix

Only rows near the labels that have moved vote, from the end of the change's own burst on. A dense area [no longer outvotes the others](later-labels-undo-correction.md#the-remaining-obstacles).
The script now observes 100 throughout.

## Cost

At least 4 labels must contradict a correction, where one could. The votes take all later rows in place of 1,024; an estimate on 3,700 rows took about as long as before.

## Attempts that failed

- The weights alone left 3 of 15 synthetic sets wrong, because of the nearly unchanged labels. So did selecting the moved labels by the confusion matrix.
