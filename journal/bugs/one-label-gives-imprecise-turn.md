# One label after a neighbour's report gives an imprecise turn

- State: fixed
- Rank: 3
- Promises: P113
- Scripts: none
- Found by: the review of changed tests
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

A test of 0.3.0 requires a median above 40 for five seeds. It is 40.4 there, and now 40.9 or 39.9, by the round in which the label arrives.

## Cause

All 15 seeds turn their labels. The right shift is about 0.10 of the beam axis, and one label measures it with an error of about 0.025.
Seeds 1, 2, 4, 11 and 13 estimate 0.05 to 0.06, or 0.14 to 0.16, and score 15 to 41. The first five estimates equal those of 0.3.0 to three decimals.

## Attempts that failed

A `UTILITY_SCALE` of 0.04, in place of 0.06, pulls an estimate less toward no turn. Seed 1 gains 1.1 points, but those five seeds
still score 16 to 42, and [an earlier measurement](../drift-posterior.md) favours 0.06. That would only tune the constant to the test.

## Fix

One label no longer rotates anything. The test gives two, and passes without an expected failure.
See [the filter](../drift-filter.md).
