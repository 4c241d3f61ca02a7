# New classes or a second road stop all earlier rows from training

- State: fixed
- Rank: 1
- Scripts: `new_classes_discard_earlier_samples`
- Found by: an independent model that tested learning
- Tests: `tests/data/test_units.py::test_other_classes_displace_no_reading`, `tests/data/test_units.py::test_second_road_with_other_beams_displaces_no_reading`, `tests/data/test_units.py::test_second_road_in_degrees_with_the_same_beams_displaces_no_reading`, `tests/data/test_units.py::test_dark_8_bit_frames_displace_no_reading`, `tests/data/test_second_road.py`, `tests/data/test_magnification.py`

## How it showed

50 labels of buses and trucks took pedestrians and bicycles from 100 to 0, at a held-out score of 100. So did a second road, and dark frames.

## Cause

The rule for [a change of unit](../unit-changes.md) compared only the spread of the two sets of labels, never their overlap.
A second road with the same beams gives the same rows as a new origin, which the rule also adopted by dropping the earlier rows.

## Fix

The newest rows must cover the earlier labels, and only those that match them are compared with the earlier readings. The rule also abstains for
8-bit readings, and for a distant run of under a sixteenth of the rows. Both cases of the script keep 100.

An offset no longer stops any row from training. Instead the input stage translates the later cluster to 3 deviations beside the first,
across the direction in which its labels vary, so that one frame resolves both (`data/origins.py`). The translation is four optional rows of the input state, and the code head uses it too.
The out-of-distribution flag counts the translated samples at once, and measures distances without the gap between the roads.
A change of scale must also show in the distances within each part, since the rows of two roads together have a large variance.

DeepSense 6G positions, 1,000 frames and then others with an offset, one round for each batch, on frames 1,900 to 2,400. Each cell has the score at the first origin and at the second:

| scenario, offset | new labels | 48160976 | now |
| --- | --- | --- | --- |
| 1, 0.002° and 0.005° | 100; 200; 500 | 2, 67; 11, 87; 2, 92 | 92, 46; 92, 74; 91, 90 |
| 1, 500 m in a local frame | 100; 200; 500 | 2, 67; 11, 89; 13, 92 | 92, 59; 92, 84; 93, 91 |
| 1, the same but reversed | 100; 200; 500 | 8, 66; 11, 87; 13, 93 | 93, 61; 93, 88; 94, 91 |
| 2, 500 m | 100; 200; 500 | 6, 48; 8, 93; 8, 93 | 66, 11; 77, 69; 77, 91 |
| 8, 500 m | 100; 200; 500 | 13, 42; 20, 32; 20, 33 | 35, 44; 38, 44; 37, 40 |
| synthetic, 2,048 values plus 30 | 150; 500 | 5, 73; 5, 92 | 94, 86; 93, 93 |

Without an offset, and with a factor of 0.02, 17 of 18 runs on those three scenarios are unchanged. In the other, the unit is adopted after 100 labels in place of 200.

### A second road that is far longer or shorter

Such a road gives the same rows as a change of scale, so the first road still stopped training. The node now does not decide between the two.
It magnifies the narrower cluster to the size of the other, and places it beside that one (`data/magnification.py`). The cluster must be 6 times narrower,
have an empty margin, and cover the other's labels. The search uses no order of arrival, so it also covers alternating traffic and three scales.
The rule for units now compares the readings after that map. It thus applies only where no map exists. The out-of-distribution flag has a distance for each of two clusters.

The same measurement, in metres from the base station and then in another unit:

| scenario, new unit | new labels | before | now |
| --- | --- | --- | --- |
| 1, kilometres | 100; 200; 500 | 22, 67; 20, 89; 17, 91 | 93, 55; 93, 80; 93, 93 |
| 1, decimetres | 100; 200; 500 | 14, 67; 5, 88; 5, 93 | 92, 61; 93, 87; 93, 93 |
| 1, degrees | 100; 200; 500 | 2, 67; 10, 87; 12, 91 | 92, 60; 93, 86; 92, 93 |
| 2, kilometres | 100; 200; 500 | 75, 11; 10, 94; 13, 92 | 75, 11; 75, 87; 76, 90 |
| 2, decimetres | 100; 200; 500 | 76, 48; 78, 77; 11, 92 | 74, 38; 74, 81; 77, 90 |
| 2, degrees | 100; 200; 500 | 74, 11; 2, 95; 8, 92 | 74, 11; 75, 79; 75, 91 |
| 3, kilometres | 100; 200; 500 | 20, 58; 20, 70; 13, 72 | 74, 66; 73, 71; 73, 71 |
| 3, decimetres | 100; 200; 500 | 13, 70; 13, 70; 13, 72 | 71, 63; 72, 72; 73, 71 |
| 3, degrees | 100; 200; 500 | 13, 58; 13, 69; 13, 73 | 68, 60; 66, 64; 71, 68 |
| 8, kilometres | 100; 200; 500 | 32, 62; 27, 78; 24, 83 | 83, 68; 84, 76; 83, 80 |
| 8, decimetres | 100; 200; 500 | 10, 63; 13, 79; 24, 82 | 83, 69; 84, 75; 83, 81 |
| 8, degrees | 100; 200; 500 | 19, 66; 24, 80; 24, 82 | 81, 67; 81, 74; 83, 79 |

Without a change of unit, none of 1,582 windows of 40 to 1,500 rows of the DeepSense positions and boxes was magnified.

## Cost

A new unit or origin is adopted only once its labels cover the earlier ones. In the table, a new origin has up to 37 points less after 100 labels, 24 after 200 and 2 after 500.
On a synthetic road, 150 labels give 81 to 85 against 79 to 86, and 63 to 68 if the second road is reversed.

The clusters are found on the first two features, among at most about 1,000 rows of a large sensor, which then needs more labels in a full buffer.

With a magnification, a new unit has up to 12 points less after 100 labels, 16 after 200 and 5 after 500. The search adds a few milliseconds for each pair of features to each fit of the frame.
The earlier rows still stop training in two cases. In one the clusters overlap, so the same position has two labels. In the other the reading has over 8 features, or is an image, and is thus no position.
While a sparse wide cluster leaves a margin around an overlapping one by chance, its requests within that margin are wrong: up to 13 points on a synthetic road, until about 400 labels.

## Attempts that failed

- Training on both origins without a translation. With 1,000 earlier rows and 150 new ones, the new origin scored 76, 51 and 15 at 10, 21 and 71 deviations, against 86.
- Placing the roads end to end, as closing the gap of each feature would: 28 to 47. Side by side they share the shape of the labels.
- Placing a cluster across the long axis of the other. A square site has none, and scored 64 after 150 labels, against 99 across the labels' direction. The side matters too, by chance: the test's road scores 80 on the other.
- Magnifying any cluster whose labels the other rows cover. That magnified a stop in three real windows.
- Translating only the encoder's input: 3 to 55, since the code head kept most of the weight.
- Exempting world coordinates within 1%, which is 37 km, so that a change of datum was not adopted (`coordinate_offset_is_not_adopted`).
- Letting a task with constant earlier labels veto the others (`second_task_prevents_new_origin`). It now abstains.
