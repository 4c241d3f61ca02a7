# Later labels from another area undo the correction of an obstacle or a rotation

- State: fixed in 0.6.0, where [declarations and local experts](../site-changes.md) replace the mechanism that this entry describes
- Rank: 1
- Scripts: `labels_elsewhere_undo_obstacle`, `labels_of_one_area_undo_rotation`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_site_changes.py`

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

## The remaining obstacles

That fix still forgot 1 in 15 obstacles, and more if the later labels reached their edge. There were four causes:

- A correction extends beyond its obstacle, and the dense later rows there outvoted it. Now only rows within the central three quarters of the moved ones vote,
  and each for the nearest measured label that shows the change. Four of those labels, and most of those with votes, must be contradicted.
- A few rows beside the obstacle looked like its end. The filter now runs again on the rows up to that end, and all later rows decide.
- At a noisy site, errors of 4 beams were too frequent for a burst to show. Errors of 8 are searched too.
- A false burst could end at the true one's start, whose own rows then voted as later ones, and kept an obstacle that had gone.

The real sets are like those above, with a shift of 16 beams in a quarter of the rows. A set is wrong if half of that area's old labels are, or a fifth in a synthetic one.

| wrong sets | before | now |
| --- | --- | --- |
| 32 real, later labels from far away | 3 | 0 |
| 32 real, later labels up to the edge | 14 | 4 |
| 32 real, the same after the obstacle has gone and 60 labels of the whole road | 4 | 0 |
| 32 real, no later labels | 2 | 3 |
| 48 synthetic, later labels up to the edge | 4 | 0 |
| 48 synthetic, the same after the obstacle has gone and 40 labels of the whole road | 7 | 3 |
| 128 real without a change, in the order of their drives (wrong: 1% of the labels move) | 0 | 0 |

## Cost

An estimate takes two to three times as long. Later labels from one point of an obstacle's area, or from its rim, end its correction only there.
[Thousands of later labels](history-drops-obstacle.md) still displace the rows that show it.

## Attempts that failed

- Weighting rows by their blocks hid the burst: beside a dense area, the whole road's rows merge into a few blocks.
- One definition of an unexpected label missed either small rotations or obstacles, so three distances are searched.
- Trusting the filter's verdict that a change has ended let it replace an obstacle's correct labels. That verdict now needs four later labels from the area.
- Restricting the votes to the centre, without counting by measured label, left 8 of the 32 real sets wrong at the edge.
