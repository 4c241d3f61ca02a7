# Corrections on sites that did not change

Since 0.6.0, [declarations and local experts](site-changes.md) replace the inferred corrections of this entry.

## Problem

| case | loss | cause |
| --- | --- | --- |
| Long-fault seed 41, 32 initial labels | 79 to 46 points | The last label is an outlier. After a start, the newest rows were assumed to be recent, so a report of weight 0.04 applied to them. |
| Raymobtime lidar, seed 103, 200 indices of 256 beams | 30 to 0.8 top-1 | The last two labels, with no report. The order of a flattened grid was taken as an axis. |
| 60 indices of 8 beams, 256 noisy features, no peers | 50 to 16 top-1 | A shift by one beam among initial rows. |
| Long-fault seed 81, 749 initial labels | 2.1 points | A residual change before the last 17 rows. 13 of them waited for their group of 32, so the encoders fitted them worse. |

## Decision

- Two indices are stored with the model: the first row after the first model, and the first recent row. Indices stay
  valid or become too high after a restart or a deletion. Arrival times in the database would not say whether the node
  had a model.
- A turn among initial rows, before more than 32 rows, or on an unconfirmed beam order must raise the power at the picks
  on the rows after it.
- A report needs two rows after the turn, and the discounted echo decays by 0.9 a round instead of ending at once.
- Every row that the encoders do not train on is no evidence of a residual change.

## Wrong guesses

- One threshold of 2.4 for the gain rejected true turns with 10 new rows (z of 1.7 and 2.4; 5 points instead of over 60).
  A confirmed order now needs 1.5. With 6 new rows, five true turns gave 1.5 to 2.4.
- A veto of any turn that loses power on its few new rows rejected true turns: one-label seeds 1 and 3 fell from 16 and
  49 points to 4 and 3.
- Sharpened targets do not explain why one label corrects less well than in release 0.1.0: without them the fixture's
  figures are identical. Its encoder scores 82.3 against 83.8, and the score is steep in the shift: about 3.1 beams gives
  79 points, and 2.6 or 3.8 gives 62 to 68. That cause is not confirmed.

## Replayed estimates

Prefixes of saved histories of unchanged sites. The count is of estimates that move over 30% of the best beams. A forced
report has weight 0.3 on each of the last three rows.

| history | estimates | before, forced report | now, initial rows | now, arrivals | now, arrivals and forced report |
| --- | --- | --- | --- | --- | --- |
| lidar | 112 | 25 | 0 | 0 | 0 |
| ten cameras | 140 | 0 | 0 | 0 | 0 |
| seed 41 | 154 | 21 | 0 | 0 | 21 |

The last column remains: one outlier that arrives after a report looks like a turn. On 84 nodes of the 8-beam case, 7 of
252 estimates rotated before, and none does now.

## Random new labels

With 300 shuffled labels after 800 good ones, the residual head took the noise for a change, and replaced the good labels with its mean.
The score fell from 90 to between 46 and 68. A real change leaves the new labels predictable, so the most probable change point must now pass that test.

| the new rows are noise if | shuffled histories that keep 89 to 91 points |
| --- | --- |
| their mean beats their own head's leave-one-out error | 3 of 3; but it also rejects index labels with an error of one beam |
| those predictions correlate with the labels by under one standard error | 4 of 6: the change point may lie before the noise |
| **by under two, on the newer half of the rows** | 10 of 10 |

`benchmarks/drift_heads.py` gives the same scores with and without it, on seeds 101 and 102. Its cases are rotations; the cost for other
changes with few new labels was not measured.
