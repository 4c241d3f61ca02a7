# Evicted samples keep training, and cannot be deleted

- State: fixed
- Rank: 2
- Scripts: `evicted_samples_train_and_cannot_be_deleted`
- Found by: an independent model that tested storage
- Tests: `tests/data/test_changes.py::test_evicted_rows_leave_a_buffer_that_has_room_for_them`, `tests/runtime/test_sample_model.py`

## How it showed

With a store smaller than the buffer, 3,000 evicted wrong labels kept the score at 0.5. Deleting their time range found
no sample, and a restart gave 99.8.

## Cause

The buffer dropped evicted rows only above its own capacity, and only from its history.

## Fix

It drops every row that the store has evicted. The script gives 99.8 without a restart. The model test also passed its
comparisons for 120 seeds.

## Cost

A rare sensor or task loses its rows when the store evicts them, and no longer only at the next restart or deletion.
