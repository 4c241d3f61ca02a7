# Labels from one small area mislead the correction for an obstacle

- State: fixed
- Rank: 2
- Promises: P63, P113
- Scripts: none
- Found by: the model that fixed [the strip beside an obstacle](adjacent-rows-cancel-correction.md)
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

In histories of one trainer, the score in the obstacle's area fell in four ways. All also occur without that fix.

| newest labels | cause | score |
| --- | --- | --- |
| 45 from one part of a removed obstacle's area, in 5 of 20 histories | The residual head adapts to them, so they no longer contradict it. | 24 to 62 |
| 120 from the strip beside an obstacle, in 1 of 22 | They shrink the smooth residual head to half of the change. | 0 |
| 100 from behind an obstacle, and then 20 from beside it, in 2 of 12 | The first count as a turn of the antenna. | 0 |
| From a strip, in 3 of 30 | The strip is not separated from the obstacle, and cancels its correction. | from 0 |

## Cause

There is one residual head and one change point for the whole site. Labels from a part of it do not show what holds in the rest.

## Attempts that failed

Counting rows with 0.4 times the change as contradictions kept 3 of 24 corrections after a removal, in place of 5, but 4 of 30 strips
cancelled theirs, in place of 3. The test still failed. No fix was tried for the second and third cases.

## Fix

The change-point filter replaces old labels only in the area of the new ones that contradict them, and has a hypothesis for a change that has ended.
See [the filter](../drift-filter.md).
