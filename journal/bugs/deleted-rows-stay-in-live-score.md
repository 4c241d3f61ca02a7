# Predictions for deleted rows stay in the database and in backups

- State: fixed
- Rank: 3
- Scripts: `deleted_rows_stay_in_live_score`
- Found by: an independent model that tested the guards
- Tests: `tests/node/test_live_score.py::test_record_keeps_no_prediction_for_a_deleted_row`

## How it showed

Ten rounds after a deletion, a backup still had a prediction for each deleted row, whose best beam was its label.

## Cause

The live score's window dropped a prediction only by its age or by the window's size.

## Fix

It keeps only the predictions of buffered rows that have the task's label. Like the latest head's sketches, the stored
window is replaced by the next commit, so a stopped node keeps it until its start.

## Cost

A restored sample does not return to the window.
