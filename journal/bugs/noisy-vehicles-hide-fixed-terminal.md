# A fixed terminal among scattered, noisy vehicles is no scene

- State: fixed
- Rank: 2
- Promises: P2, P100
- Scripts: `noisy_vehicles_hide_fixed_terminal`, `two_roads_merge_into_one_scene`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_heavy_tailed_readings.py::test_fixed_terminal_among_scattered_vehicles_is_a_scene`, `tests/data/test_heavy_tailed_readings.py::test_busy_road_beside_a_distant_one_is_no_scene`

## How it showed

With 4 m of GPS noise, the accuracy along the road is 17, against 48 in 0.3.0.

## Cause

The [fix for heavy tails](heavy-tails-count-as-scene.md) takes scattered rows for a tail unless their nearest readings clearly
predict their labels.

## Fix

Scattered rows are no tail either if they are separate from the peak in two ways. Most have labels unlike those of the peak's 64 outermost rows, and
most are within the peak's radius of one another, as on a road. The peak's own labels must have no significant trend in its readings.
The script's accuracy is now 52.

| synthetic sets that have a scene | sets | before | after |
| --- | --- | --- | --- |
| A terminal with 2 to 8 beams among vehicles, with 4 m of noise | 60 | 9 | 60 |
| The same with 6 to 10 m | 180 | 6 | 165 |
| Heavy tails or glitches in 2 to 64 values, with eight kinds of labels | 2,880 | 89 | 89 |
| A busy road or square beside a distant road, with 1 to 6 m of noise | 432 | 10 | 12 |

## Cost

The two further sets have 64 beams and 6 m of noise. From 6 m on, a terminal is still missed in 1 of 12 sets.

## Attempts that failed

Without the test for a trend, a busy road beside a distant one became one scene, and the accuracy on the distant one fell from 52 to 30.
A correlation of 0.25, in place of 0.5, finds the terminal, but merges 1 of 135 heavy-tailed sets of 4 to 16 values, in place of none.
One of 0.15 for readings of 2 or 3 values passes the script, but merges 71 of 360 such sets in place of 14.
Unlike labels with a correlation of 0.15, but without the test of distances, merged 8 further sets of 1,440, whose labels follow the readings' magnitude.
