# A drifting position overrides a better sensor

- State: fixed for most drives in recorded order; open for two whose errors agree along the road, for some shuffled drives, and for masks with about 100 labels
- Rank: 2
- Found by: [the study of the consistency loss](../cross-sensor.md)
- Scripts: `drifting_position_overrides_better_sensor`
- Tests: `tests/model/test_code_head.py`, `tests/model/test_sensor_choice.py::test_position_with_an_offset_for_each_drive_does_not_override_a_camera`

## How it showed

Four simulated DeepSense sites have 100 consecutive labels each. A node with a mask and a GPS position scored 14 to 36 in top-1 accuracy at round 4,
and about 50 on requests with the mask alone. Release 0.4.0 scores 18 to 32 there, on seeds 1 to 3.

## Cause

The code head on the position had up to three quarters of the weight. A GPS error is nearly constant along a drive, so the held-out rows cannot show it.
On later drives the position alone scores 6. The weight fell as the mask's encoder learned, but the snapshots kept it.

## Fix

If consecutive codes are correlated, and the node has a sensor that is too large for a code head, the weight is at most a quarter. Independent rows are fitted as before.

| seeds 101, 102, 103 | round 4 | round 9 | round 15 |
| --- | --- | --- | --- |
| before | 36, 14, 15 | 25, 27, 53 | 17, 29, 53 |
| after | 53, 54, 51 | 52, 54, 53 | 53, 55, 53 |

A sweep on lone nodes with masks chose the limit. Their score changes little up to a weight of 0.4, and falls by up to 31 points at 0.7.

## The fused heads follow the position too

An independent model that tested the known bugs found that this limit was not enough. After two drives, both sensors scored 32 to 44, and the camera alone 99.

A task's heads now leave out a sensor of up to 3 values if a larger sensor alone predicts other drives as well, and gains nothing from it (`model/sensor_choice.py`).
The test uses the nearest readings at other times, since the encoders have memorised the drives. The position still answers requests without that sensor.
In 30 synthetic cases, with 2, 3 or 6 drives of masks or boxes, both sensors then scored 100. So did 10 of 15 with shuffled masks.

On consecutive rows of DeepSense 6G scenarios 1 and 5, scored on the other drives after 5 rounds, the rule applied in 15 of 28 cases:

| scenario, camera | labels | both sensors before | now |
| --- | --- | --- | --- |
| 1, boxes | 100; 100; 100; 300; 300 | 45, 36, 58, 82, 92 | 57, 52, 65, 95, 95 |
| 5, boxes | 100; 100; 100; 300; 300; 700 | 63, 67, 64, 87, 90, 90 | 81, 81, 89, 95, 95, 95 |
| 5, masks | 100; 100; 100; 700 | 83, 77, 85, 97 | 84, 77, 89, 95 |

It costs up to 2 points there, and requests with only the position up to 7, since that gets no code head.

Three attempts failed. Requiring the position's readings to tell the drives apart missed drives on one line: 51 to 54 points in 4 of 30 cases.
Requiring a nearly exact camera never applied to the real drives. Applying the rule to any rows in no order fixed all shuffled cases, but cost a node with
independent, exact positions and a noisy radar 2 to 5 points.

## A single pass, and shuffled drives

About 100 labels are often one pass, in which no row at another time shows either sensor's quality. Shuffled rows do not show their drives.
In both cases the nearest rows at any time now decide, if the other sensor has fewer values than the embedding, as boxes do. Those rows flatter a drive's positions,
so the other sensor may have twice their error. In no order, the positions must lie on curves.

On 100 rows from four starts in each of DeepSense 6G scenarios 1 and 5, with boxes and GPS, scored on the other drives after 5 rounds:

| rows | cases that the rule changes | before | now |
| --- | --- | --- | --- |
| in recorded order | 3 of 8; the other 5 were already unfused | 70, 64, 46 | 82, 92, 77 |
| shuffled | 6 of 8 | 74, 45, 62, 60, 47, 79 | 84, 49, 88, 81, 77, 92 |

Applying it without curves, where the other sensor has the lower error, took a node with independent, exact positions and a radar from 98 to 94, and was undone.
The ratio of the errors is 0.4 to 0.7 both there and on many shuffled drives.
During a single pass, a sensor that only drifts with time would also replace the position, until a second pass.

A statistic that needs no drives failed too: how well the rows with the nearest labels agree in the best cubic function of the position, against the best linear one of the other sensor.
The ratio was 0.1 to 1.8 on those 16 real cases, and 0.2 to 1.5 on independent, exact positions.

## What remains

- Two drives whose GPS errors are nearly equal along the road. The position then predicts the other drive better than the camera does, as an exact one in two lanes would.
  The script's seed 7 scores 84 against the camera's 100, with masks and with boxes. In-process, 4 of its 30 seeds keep the position, and equal errors of 2 m cost 20 to 32 points
  (the expected failure of `tests/model/test_sensor_choice.py::test_position_whose_two_drives_differ_only_across_the_road_is_not_fused`). No fix was tried.
- Shuffled drives whose positions show no curves. With boxes, 9 of the 16 real cases with 100 or 300 rows lose 2 to 15 points
  against the camera alone (the expected failure of `tests/model/test_sensor_choice.py::test_position_of_many_shuffled_drives_is_not_fused`). Independent, exact positions give the same errors.
- A single pass with masks loses up to 14 points. Leaving the position out there would cost up to 22 with images, which the nearest readings do not tell from masks.
- A trace of several positions has over 3 values, and is always fused.
