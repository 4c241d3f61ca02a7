# A node with few labels falls below its best score

- State: open: a node with few labels can fall below its best score, by 15 and 31 points in two fault schedules.
- Rank: 2
- Promises: P63, P65, P174
- Scripts: none
- Found by: the fault search (K6)
- Tests: `tests/simulator/test_few_labels.py::test_fault_schedule_with_few_labels_has_no_failure`

## How it showed

At 941248b, a node loses 14.9 points in fault seed 6502, and one loses 31.4 in seed 700583. Seeds 995, 700165, 700348 and
700534 failed at 03a54f2 and now pass; why was not traced. The long schedules were not run again.

## Cause

In seed 6502 [a blend ends](fault-seed-drops.md) on a branch that is worse at that site, and under 15 held-out rows cannot
show it. Seed 700583 was not traced.

## Fix

None was tried. A `validation_file` gives such a node rows on which to choose.
