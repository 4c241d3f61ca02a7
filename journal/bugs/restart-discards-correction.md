# A restart undoes the correction of an antenna turn

- State: fixed
- Rank: 1
- Promises: P35, P113
- Scripts: `restart_discards_antenna_correction`
- Found by: an independent model that tested histories of requests
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

A plain restart took the score from 72 to 0.

## Cause

The correction rested on a neighbour's report, whose weight was only in memory.

## Fix

The weights are stored with the model, and the row markers place them after any edit. The script stays at 72.

## Cost

8 bytes in the checkpoint for each reported row.
