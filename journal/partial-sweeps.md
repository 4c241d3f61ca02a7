# Training on partial beam sweeps

## Problem

One NaN erased a beam label after the node had acknowledged it. Radios measure few beams, often those that the node suggested.
A label is relative to its strongest measured beam, so a sweep in the wrong direction says that a beam at the noise floor is the best.

## Options

A lone node received 8 of 64 beams over 40 rounds, on DeepSense 6G scenarios 1, 2 and 8 with seed 1. Cells are scores on full sweeps of
other drives. Training on full sweeps gave 95, 85 and 80. One run varies by about 2 points.

| unmeasured beams get | strongest 8 | random 8 | top 8 scores | top 4, and 4 evenly spaced ranks | top 4, and 4 geometric ranks |
| --- | --- | --- | --- | --- | --- |
| 0 | 95, 88, 80 | 65, 49, 40 | 20, 23, 55 | 54, 44, 44 | 28, 37, 48 |
| no target; each beam is fitted on its own rows | 11, 23, 10 | 66, 60, 59 | | 93, 82, 72 | |
| the row's minimum | 95, 85, 80 | | 27, 30, 76 | 84, 77, 74 | 84, 71, 76 |
| a Gaussian process around the minimum | 95, 85, 73 | 88, 80, 70 | 45, 55, 80 | 89, 86, 80 | 94, 87, 81 |
| the same around at most 0.3 | 96, 87, 80 | 85, 81, 72 | | | 92, 87, 80 |
| the same around 0 | 96, 87, 80 | 84, 80, 70 | | | 94, 81, 76 |

## Decision

`tasks/beam/completion.py` interpolates around a floor of at most 0.5, and `serving/sweeps.py` takes the top 3 of 8 and geometric ranks.
Neither is enough alone: compare the first row with the fourth, and the third column with the fifth.

- With the top 4, scenario 2 averaged only 78 on seeds 1 and 2, where full sweeps gave 88. Three later changes brought that to 89: the top 3, the centred choice of
  the width, and scaling a partial row's target to the width of the others. The scaling alone moved no run of `sweep_beams` by more than 1.1 points, and gained 3 on the
  strongest beams of scenario 8. The other two were not measured alone.
- Estimating the floor by kriging, and subtracting it from the target, were no better.
- Wrong guess: that a twentieth of full sweeps would repair the top 8 with zeros. It gained 3 to 4 points of the 25 to 75 that were lost.
- Wrong guess: that the leave-one-out error alone rejects interpolation for a permuted codebook. A wide kernel won by estimating the row's mean, so the values are centred.

[The reference page](../docs/operations/radio.md#measurements) has the figures of seeds 201 to 203. On seeds 101 to 103, before the served model became a mixture,
`sweep_beams` was at most 2.1 points below full sweeps, and 3.9 in top-1.

## Stored labels in a dB fleet

A row with a maximum of 1 was read as linear under `power_unit = "db"`, so that converted labels could be sent again. Exporting in dB would not
return the same float32 values, and a ZIP comment does not survive `numpy.savez`. So converted rows carry the array `TASK:is_normalized`.

## Open

- The target of 3 points holds for the score. In top-1, the camera loses 5.0.
- The strongest 8 beams lose 3.1 points on scenario 8, where zeros lost none. A label does not record that its unmeasured beams were weaker, although feedback can say so.
- A codebook that is not numbered by angle gets no interpolation, and a flattened grid only along one axis. Neither was measured with `sweep_beams`.
- Scores on partial sweeps count an unmeasured pick as a miss, so they are far too low for random subsets. They are too high if a sweep has missed the best beam.
- Only full sweeps are evidence for the drift correction.
