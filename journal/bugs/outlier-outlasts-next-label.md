# A false turn after a report outlasts the next labels

- State: fixed
- Rank: 2
- Promises: P114
- Scripts: none
- Found by: the work on outlier-after-true-report.md
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

After a report, an outlier and one correct label, the labels stayed turned in 28 of 120 histories. Two random labels turned
them in 32 of 40.

## Cause

Under a report's prior, the outlier was as likely to be the correct label. The next estimate also waited up to 8 rounds.

## Fix

Most of the 2 to 32 labels after a turn must fit it, and better than no turn. A correction that may rest on a report and up
to 4 labels is estimated again in the round of each arrival. The counts are now 9 and 7. Of the 9, 7 are of an outlier of
only 3 beams.

## Cost

A true turn waits for a third label if one of the first two is an outlier. training-set-costs.md has the mean effect.
