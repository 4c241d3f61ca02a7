# Feedback for a second task reloads all samples

- State: fixed
- Rank: 2
- Scripts: `second_task_feedback_reloads_all_samples`
- Found by: an independent model that tested serving
- Tests: `tests/data/test_changes.py::test_late_arrays_extend_their_rows_without_a_reload`, `tests/runtime/test_sample_model.py`

## How it showed

With 8,000 samples and 10 frames a second, 90% of the feedback was refused.

## Cause

Each request that extended a stored sample decoded the whole training buffer, while all other requests waited.

## Fix

A request reads only the samples that it has changed. Once a round, the buffer merges them into their positions in
memory. In the script, none of 792 requests fails.

## Cost

If an extended row has trained already, that round still counts as a replacement of the buffer, so the heads are
refitted as after a relabelling.
