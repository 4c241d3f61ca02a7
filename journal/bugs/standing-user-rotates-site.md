# A standing user on a reflected beam rotates all labels

- State: fixed
- Rank: 1
- Promises: C92, C93
- Scripts: `blocked_standing_user_rotates_site`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

Twelve frames of one user behind a truck took the site from 100 to 0, at a held-out score above 90.

## Cause

A rotation needed a majority of the new rows, wherever they were. In one area, a reflection is the same data.

## Fix

The rows after a rotation must show it in three areas, or in two if there are at most 8 rows, or in all that the site has (`tasks/beam/extent.py`). An area is a range of best beams,
so the rule holds for any sensor. A local change had the same mistake: a few isolated rows set how far the frames of two standing users reached, and 591 of 1,000 labels were replaced.
The contradicting rows now set that too. The script keeps 100, and 94 with 240 frames, which replace the labels of their own area.

## Cost

A rotation that only one or two standing users show is corrected only around them. In [the study on real positions](interleaved-users-rotate-labels.md#sixteen-or-more-fast-users),
a rotation among rows in random order now gives 37 in place of 42 in scenario 3, and 84 in place of 91 in scenario 8. The other cells moved by at most 0.3.
