# With four to six unequal roads, the last one stops earlier roads from training

- State: fixed where the fix for [a fifth road](fifth-road-discards-earlier-roads.md) had caused it, which no release had; open for the cases under What remains
- Rank: 1
- Scripts: `further_road_discards_roads`
- Found by: an independent model that tested the fixes for roads
- Tests: `tests/data/test_second_road.py::test_each_road_of_unequal_length_and_beams_is_answered`, whose last case is expected to fail

## How it showed

Roads of 10 to 200 m lay kilometres apart, some with half of the beams. After labels from the last one, up to five earlier roads fell from 100 to 0.

## Cause

The fix for a fifth road had replaced one test of two parts' spacing in `data/units.py` by another. The first is wrong for many equal roads, and the second for roads of unequal lengths and beams.
The second also missed narrow roads that the first had magnified.

## Fix

Readings are removed only if both tests show another unit. A magnification removes nothing, so either test suffices for it.

| random layouts of 2 to 6 roads, in-process | layouts with a road under 50 | mean score |
| --- | --- | --- |
| The first test alone, at 0c5019ad | 26 of 66 | 81.6 |
| Now | 8 of 66 | 95.4 |

None of these has a worst road that is over 20 points below its score at 0c5019ad. On real processes, the script's four layouts score 82 to 100 on every road but one, which has 40 labels and scores 42; at 0c5019ad it had 64.

## Cost

A change of unit that only one test shows is not adopted, unless it is magnified; no test has such a case. A node with several roads may get a new frame once after the upgrade.

## What remains

In 10 of 90 layouts a road scores under 50 after the first round. In one of them, a road of 11 m among roads of 61 to 105 m, 400 rows of another road stop training, as they did at 0c5019ad.
The others were not traced. Not tried: comparing the scales of two parts road by road.

## Since 0.6.0

No reading [stops training](../site-changes.md) any more, so the layout with a far shorter road passes. The 90 random layouts were not run again.
