# An obstacle in a busy area counts as a rotation, and undoes an earlier one

- State: fixed in 0.6.0, where [declarations and local experts](../site-changes.md) replace the mechanism that this entry describes
- Rank: 1
- Promises: C92, C93
- Scripts: `obstacle_undoes_rotation`, `parked_user_hides_rotation`, `partial_rotation_corrects_nothing`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_site_changes.py`

## How it showed

A node had followed a rotation from 40 labels. After 100 labels from 30% of the road, behind an obstacle, the rest of the road fell from 100 to 0. The same happened without the rotation.

## Cause

Three areas, which a quarter of a road has, sufficed for a rotation. The two changes also formed one burst, so the search for earlier changes did not see the first alone.

## Fix

More than 8 rows show a rotation only if they cover two thirds of the earlier best beams (`tasks/beam/extent.py`).
Those count by rows or by distinct beams. By rows alone, a parked user with two fifths of them hid every rotation after leaving, as an independent model showed; no release had that.
It also showed that a refused rotation ended the search, so that nothing was corrected. The filter now takes a lasting local change in its place, if that is the best other hypothesis and no labels are invalid.
If the filter finds a change but no rotation, it also runs on the rows up to each burst's 16th observation. Later rows end that rotation only if they oppose it around most old rows,
and a row that neither version predicts has no vote.

| wrong outside the obstacle, of 12 synthetic sets | before | now |
| --- | --- | --- |
| No rotation | 12 | 0 |
| A rotation with 200 labels | 9 | 0 |
| A rotation with 40 labels, and an obstacle before 15% of the road | 6 | 0 |
| The same before 30% | 12 | 2 |
| The same, and the obstacle's shift cancels the rotation | 11 | 11 |

The last row's later labels are also those of an antenna that has turned back.

## Cost

A rotation whose labels all come from under two fifths of the site, or about 55% at one end, is corrected only there, until other labels arrive. An obstacle gives the same labels.
An estimate that finds a change runs the filter up to six more times.

The table has the cost of this fix and [that for lanes](second-lane-counts-as-rotation.md) on the streams of `benchmarks.task_study.changes`: four DeepSense sites and ten seeds, with radial basis functions as features.

| corrected, of 40 sets | before | now |
| --- | --- | --- |
| A rotation, after 12, 16, 32 and 64 labels | 38, 38, 40, 40 | 36, 38, 40, 40 |
| A rotation, after 4 and 8 drives | 14, 31 | 14, 30 |
| An obstacle, after 12, 16, 32 and 64 labels | 21, 21, 37, 38 | the same |
| An obstacle, after 4 and 8 drives | 18, 27 | 19, 26 |
