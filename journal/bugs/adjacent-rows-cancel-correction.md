# Labels from the strip beside an obstacle cancel its correction

- State: fixed
- Rank: 2
- Promises: P63, P113
- Scripts: `adjacent_rows_cancel_drift_correction`
- Found by: an independent model that tested the fixes
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

On one seed of four, the score behind the obstacle fell from 89 to 0. It was 66 or more before the [test for an undone change](repaired-antenna.md).

## Cause

The residual head is smooth, so it also changes the strip, whose labels then contradict it as if the obstacle were gone.

## Fix

Contradicting rows cancel nothing if they lie beside the rows that show the change. That takes two conditions. Their median predicted
change is in the lowest third of those rows'. And a leave-one-out linear fit on the readings ranks all but one of them beyond five sixths of those rows.

Histories of one trainer, on 10 seeds that were not used to choose the constants:

| newest labels | histories | before | after |
| --- | --- | --- | --- |
| From a strip beside the obstacle: the correction is cancelled at some time | 30 | 20 | 3 |
| From all or part of a removed obstacle's area: the correction is kept at some time | 70 | 10 | 12 |

## Cost

The two further removals had labels only from the outer fifth of the area. Only positions were measured. Where no linear function of the
readings separates the strip, it still cancels the correction. Those and [other lapses](local-labels-mislead-correction.md) remain.

## Attempts that failed

The size of the predicted change alone, and the kind of each row's nearest neighbour, overlap widely between strips and removals.
With fifteen sixteenths in place of five sixths, 6 of 36 strips still cancelled the correction.
A fit on the encoder's features also separates one spot inside the area. With labels from such spots, 12 of 24 removals kept their correction, in place of 5.
On two principal components of the features, 23 of 36 strips cancelled it.
