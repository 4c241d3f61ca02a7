# A healthy node reports a drop of its live score

- State: fixed
- Rank: 3
- Tests: `tests/node/test_live_score.py::test_drop_is_reported_only_after_a_change_and_for_as_long_as_that_lasts`

## How it showed

A model tested 100 real processes at 2cc251e1, and saved their statuses 14 times. Three nodes with no known fault were `scoring badly` in one of those, by 33 to 69 points.

## Cause

The reference was the best earlier score, and one 95% test ran in every round. The best of many windows is too high by chance, the more so the longer a node runs.
One of the three nodes compared 67 ± 24 with an earlier 18 hits of 18. The other two had 2 and 3 hits in their newest 8 rows, for a reason that is unknown.

## Fix

The reference is the mean of the earlier scores, and stays fixed during a drop. The two intervals must be 10 points apart, or 320 / rows on fewer than 32 rows.
The live score covers the rows since the most significant change, not the latest, so that its evidence grows.

These are false alerts in percent of windows, with the median labels until a true alert in brackets. The recordings use tuning seeds 1 and 2, and a change to random answers.
The last column has 72,000 independent labels with hit rates of 50 to 90%, and a drop of 40 points.

| reference | required gap | positions: every frame | every fourth | random order | independent |
| --- | --- | --- | --- | --- | --- |
| the best | none, the first version | 0.7 (92) | 4.0 (16) | 1.8 (8) | 51 |
| the best | 10, on 16 rows | 0 (180) | 0 (28) | 0.2 (16) | 18 |
| the best | 20, on 16 rows | 0 (208) | 0 (44) | 0 (16) | 0.9 (20) |
| the mean | 0 | 0.3 (176) | 0.2 (26) | 1.0 (8) | 1.1 (14) |
| the mean | 10, on 16 rows | 0 (234) | 0 (54) | 0.05 (16) | 0.06 (18) |
| the mean | 10, on 32 rows | 0 (234) | 0 (54) | 0 (28) | 0 (30) |
| the mean | 20, on 16 rows | 0 (over 300) | 0 (over 300) | 0 (16) | 0 (40) |

The rule is the union of the last two rows, extended to 8 rows. On fresh seeds 101 to 103, none of 3,879 windows has a false alert, where about 100 had one.
That bounds the rate only to about 0.1%. [The alerts take 1.3 to 3 times as many labels](../../docs/reference/tasks.md#live-score).
On a tuning seed, the camera alerts in 2 to 4% of windows under every rule. Its model then scores near 0 on 32 consecutive frames or more, so those alerts are true.
