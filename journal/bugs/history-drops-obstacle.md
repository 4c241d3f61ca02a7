# Thousands of later labels displace those that show an obstacle

- State: open
- Rank: 2
- Promises: C93
- Scripts: `later_labels_evict_correction`
- Found by: an independent model that tested the core
- Tests: expected to fail: `tests/model/test_site_changes.py::test_thousands_of_labels_from_elsewhere_do_not_end_an_obstacles_expert`. The [local experts](../site-changes.md) of 0.6.0 use the same rows as the correction that this entry describes.

## How it showed

A node had followed an obstacle from 100 labels. After 5,000 labels from the other half of the road, its score behind the obstacle fell from 99 to 0.

## Cause

The correction is found anew from the head's rows, at most 4,096. Older rows are thinned evenly. About 5 of the 30 rows that show the obstacle remained, beside 50 outdated ones.

## Attempts that failed

A history of half the rows, in place of an eighth, only delays the loss. The table has the fraction of correct labels behind the obstacle, on four seeds.

| rows | an eighth | half |
| --- | --- | --- |
| 6,100 | 0.07 to 1 | 0.66 to 1 |
| 12,000 | 0.05 to 0.13 | 0.05 to 1 |
| 30,000 | 0 | 0 to 0.08 |

## What a fix needs

Either the corrections are stored, or a row ages only with later rows from its own area. The loader, the buffer and the heads would all need those areas.
That changes which rows every node trains on, so it was not attempted for 0.6.0.
