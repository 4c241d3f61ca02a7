# An obstacle that returns is followed only in part

- State: fixed in 0.6.0, where [declarations and local experts](../site-changes.md) replace the mechanism that this entry describes
- Rank: 2
- Promises: C93
- Scripts: `returning_obstacle_is_ignored`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_site_changes.py`

## How it showed

An obstacle lasted for 100 labels, was gone for 100, and returned. After 60 more, its area scored 32 to 89. On one seed in five, the same 60 labels did not show a first obstacle either; that was not traced.

## Cause

The filter took both appearances for one change, so the labels from between them counted as current.

## Fix

The filter also runs on the rows before the last burst. If it replaces the labels of an ended change there, it runs again on all rows. That result is taken only if it restores those labels.
Of 12 synthetic sets, 10 had a fifth of the area's labels wrong after 60 labels, and 2 have now. After 120 labels it is 6 and 2.

## Cost

An estimate that finds a change runs the filter up to twice more.
