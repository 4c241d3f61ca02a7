# One task's samples destroy another task's head

- State: fixed
- Rank: 1
- Promises: P63, P88
- Scripts: `busy_task_displaces_other_task`
- Found by: an independent model that tested files
- Tests: `tests/data/test_retention.py::test_busy_task_displaces_no_row_of_another_task`

## How it showed

After 8,300 beam rows, a blockage head with 1,000 stored labels decayed, and then answered 503.

## Cause

The buffer and the loader dropped the oldest rows, whatever their tasks.

## Fix

Each task keeps its newest rows, under the largest common limit that fits. The loader lists the rows of each task. F1
stays at 99.6, also after a restart.

## Cost

The busy task has fewer rows in the buffer. Each load scans the table once for each task, without decoding it.
