# A node's own export erases labels or is refused

- State: fixed
- Rank: 1
- Promises: P84, P138
- Scripts: `export_after_change_loses_labels`, `unlabelled_export_is_refused`
- Found by: an independent model that tested files
- Tests: `tests/runtime/test_sample_export.py::test_labels_of_two_sizes_are_not_padded`, `tests/runtime/test_sample_export.py::test_export_fits_a_node_that_lost_a_sensor_and_a_task`

## How it showed

After a new `beam_count`, relabelling from an unedited export erased 100 labels. Exports with a removed task, without
labels or without readings were refused.

## Cause

Shorter labels were padded with NaN, which reads as no label. The export held exactly the stored arrays.

## Fix

An export of labels with two sizes is refused, as for readings of two shapes. An export has only the node's current
sensors and tasks, and at least one of each, if necessary as NaN.

## Cost

The labels of a removed task stay stored, but are exported only while the node has that task.
