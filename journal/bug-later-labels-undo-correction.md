# Later labels from another area undo the correction of an obstacle or a rotation

- State: fixed for rotations and most obstacles; open for the rest
- Rank: 1
- Scripts: `labels_elsewhere_undo_obstacle`, `labels_of_one_area_undo_rotation`
- Found by: an independent model that tested the core
- Tests: `tests/tasks/test_earlier_changes.py`; expected to fail: `::test_labels_up_to_the_edge_of_an_obstacle_undo_no_correction`

## How it showed

A node had followed an obstacle from 100 labels. After 500 correct labels from another part of the road, it fell from 92 to 0 behind the obstacle, and reported `healthy`.
A corrected rotation lapsed likewise, from 100 to 9, after 1,500 labels from a bus stop. Release 0.5.0 does the same.

## Cause

The filter finds each change anew. It samples 24 rows of each interval, and the intervals grow with their age, so the rows that show the change shrink to a few.
The rotation estimator's fits follow the area with most rows.

## Fix

`tasks/drift/earlier_changes.py` finds up to three bursts of labels that earlier rows do not predict, and runs the filter on the rows up to each one's end.
That correction stays unless the later labels in its area contradict it. The filter then runs on all rows. No state is kept.

On two seeds each, the scripts now observe 87 to 95 behind the obstacle, and 100 after the rotation.
Each set of the table has 600 shuffled rows of one of four DeepSense sites, 150 after a simulated change, and 1,200 from a seventh of the road, with radial basis functions as features.

| of 32 sets | before | now | without the 1,200 rows |
| --- | --- | --- | --- |
| a rotation by 6 beams is corrected | 21 | 32 | not run |
| an obstacle is corrected at all | 1 | 28 | 30 |
| any site in the order of its drives, without a change, has 1% of its labels moved | 0 | 0 | |

## Cost

An estimate takes two to three times as long. Some obstacles are still forgotten:

| sets | forgotten | cause |
| --- | --- | --- |
| The table's 30 obstacles that 150 labels show | 2 | Of the table's 4 misses, the filter takes the burst for invalid labels in 3, and later rows oppose the correction in 1. |
| 25 synthetic obstacles, with 2,500 later labels that reach their edge | 3 | The correction extends beyond that edge. The later rows there contradict it, and no others vote. |

A few stray later rows [no longer undo a correction](bug-ended-obstacle-returns.md).

## Attempts that failed

- Weighting rows by their blocks hid the burst: beside a dense area, the whole road's rows merge into a few blocks.
- One definition of an unexpected label missed either small rotations or obstacles, so three distances are searched.
- Trusting the filter's verdict that a change has ended let it replace an obstacle's correct labels. That verdict now needs four later labels from the area.
