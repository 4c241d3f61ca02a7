# Outliers, or rows that have just begun to train, change all labels of an unchanged site

- State: fixed
- Rank: 1
- Promises: P63, P114
- Scripts: `false_rotation_report_turns_labels`
- Found by: the journal, and reproduced by an independent model
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

Two outliers on a neighbour and one on the node took its score from 92 to 0. In fault seed 118, a node lost 7 points.

## Cause

Two labels sufficed for a report, although they did not turn the reporting node itself. In seed 118 the cause was the
residual head: rows on which the encoder had trained less looked like a change.

## Fix

A report, and a turn without one, need 4 labels. A confirmation fails if the turned head is near chance on the new rows.
A residual head must remove a tenth of the old head's error on the new rows, each
left out. In seed 118 it removed at most 4%, and for a moved obstacle 20 to 37%.
The optional correction of blockage now costs an unchanged real site at most 2.0 points on seeds 101 to 103, from 10.5.

## Cost

A turn is followed one label later, and reported two labels later. training-set-costs.md has the effect on
`drift-small`.

## Attempts that failed

A report from 3 labels, which two tests of 0.3.0 required, breaks P63. Their input is also that of three outliers at a neighbour and one
at an unchanged node, which then scores 1 to 22 on nine seeds, in place of 79 to 83.
Reporting only the turns that a node has applied itself took `drift-small` to 89.3% of its gap, below its expectation.
A gain statistic above the root of 3 for every unreported turn missed true turns with 15 old and 15 new rows.
