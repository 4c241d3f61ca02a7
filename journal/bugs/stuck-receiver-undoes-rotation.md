# A stuck receiver undoes a corrected rotation

- State: fixed
- Rank: 2
- Promises: C92, C93
- Scripts: `stuck_receiver_undoes_rotation`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

A node had followed a rotation from 30 labels. After 200 labels of one beam, it answered for the first direction again.

## Cause

The filter filled the stuck rows with labels from before the rotation, which then contradicted it. Both changes formed one burst.

## Fix

[The search at a burst's start](obstacle-undoes-rotation.md#fix) finds the rotation first. It holds in all of 12 synthetic sets.

## Cost

Only that of the search.
