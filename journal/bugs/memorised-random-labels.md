# Random new labels change the older labels

- State: fixed
- Rank: 1
- Promises: P114, P152
- Scripts: none
- Found by: the journal's upgrade benchmark
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

In `benchmarks.fleet_upgrade --seed 301`, the node with 300 shuffled labels after 800 good ones scored about 60 on beams.
A lone camera node with such labels corrected the good ones on 5 of 8 seeds.

## Cause

- The residual head's tests for noise used features of rows that the encoder had memorised.
- The model of the antenna's orientation had no hypothesis of random labels, so some turn always fitted them best. Such a
  turn moved 99% of the best beams.

## Fix

- A residual head is refused if the nearest readings predict the old labels but not the new ones, or if 16 held-out rows
  refute it.
- The orientation model has a mode in which labels are random. Corrections in 60 histories, after 200 good labels:

  | random arrivals | 4 | 8 | 16 | 32 | 100 |
  | --- | --- | --- | --- | --- | --- |
  | before | 7 | 19 | 31 | 34 | 0 |
  | now | 4 | 1 | 1 | 0 | 0 |

A few random labels can still agree on one turn by chance (outlier-after-true-report.md). Readings of variable length
have no sketch, so only held-out rows refute a residual head there.

## Cost

A true change other than a turn may need more labels. The test of the readings refuses 0 to 63% of simulated changes at 16
labels, depending on the sensor, 0 to 23% at 40, and none at 100.

## Attempts that failed

Comparing the new rows' leave-one-out predictability with the old rows' does not separate them: memorised labels reached
up to 0.71, against 0.91.
