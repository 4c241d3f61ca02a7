# Beam prediction ahead in time, and predicted powers

## Problem

3GPP's beam management has a spatial case, from a few measured beams to all, and a temporal one, and both may report a predicted RSRP. `beam` refused `horizons_seconds`,
so a user needed one task for each horizon and labels shifted by hand. No output was a power: a label was stored relative to its best beam.

## Design

| question | options | choice |
| --- | --- | --- |
| Who pairs a reading with a later sweep? | The node, from timestamps and a user id. The client. | The client, with `build_horizon_labels`, as for `blockage`. A node would need to infer tracks, and to change stored samples later. |
| Where does the absolute power go? | Unnormalised labels. A peak beside each sweep. | A peak. Every rule for relative powers then applies unchanged, and the label's size tells it from a plain one. |
| One head, or a task for each horizon? | | One head with more columns, so one pass serves all horizons. |

The peak is stored whenever a task has horizons, so `predicts_powers` can be turned on later. Other horizons of the same number would have the same label size, so that change is refused.

## Choices

All are one lone node after 20 rounds on seed 1, scored on other drives, with horizons of 0.1, 0.5 and 1 s.

**The weight of the powers in the loss hardly matters.** Each cell has the score and the mean error of the powers in dB. The norm is that of a row's power targets, against about 1.7 for its scores.

| case | no powers | **norm 0.3** | 1 | 3 |
| --- | --- | --- | --- | --- |
| position-2 | 77.7 | 77.8, 1.24 | 77.6, 1.25 | 76.4, 1.26 |
| position-8 | 76.1 | 75.9, 0.71 | 75.8, 0.71 | 75.9, 0.71 |
| subset-3 | 75.6 | 75.9, 0.76 | 76.3, 0.75 | 75.8, 0.75 |

**The code head is needed at each horizon.** The first version had none, since it decodes one number a row. These are scores at 0.5 s with 120 random labels:

| case | a plain task for that horizon | no code head | **one code for each horizon** |
| --- | --- | --- | --- |
| position-2 | 75.2 | 70.7 | 80.6 |
| position-8 | 73.2 | 69.9 | 72.8 |
| position-1 | 65.1 | | 60.0 |

The last column also has each horizon's targets at full scale, where the first version divided them by the root of their number.

**A missing horizon made one ridge problem for each column,** 384 of them in each step for three horizons with powers. Columns that are missing together now share one.

## Results

[The manual](../docs/operations/beam-forecasts.md#accuracy) has the means, on seeds that chose nothing. With measured powers as its input, the node had the best score at every site and horizon.
With a position, the extrapolated sweep beat it one frame ahead at three of the four sites, by 4 to 27 points. The picked beam's power is the weakest figure: on the camera it is no better than the mean powers'
own pick, since a mean over uncertain beams flattens the peak. A separate output for the peak would be the next step.

The speed benchmark found one quadratic cost. The selection of a head's rows ran once for each label column, which was 21 of a round's 26 s with 8 horizons of 256 beams. Equal columns now share it.
That case still takes about 5 s a round and 1.7 GiB, since every head has 4,096 outputs. A low-rank basis of the targets would be the next step.

## Open

- Feedback cannot add a later horizon to a stored sample, so a radio keeps each request until its last horizon.
- A batch with a missing horizon omits the encoder section's loss.
- No linked fleet was compared with lone nodes for this task.
