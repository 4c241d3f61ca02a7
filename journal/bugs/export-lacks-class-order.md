# An export from before a reordering of classes is read with swapped labels

- State: fixed
- Rank: 1
- Promises: P84, P138
- Scripts: `sample_export_swaps_classes`, none
- Found by: an independent model that tested ingest and the file readers
- Tests: `tests/storage/test_class_changes.py::test_export_keeps_its_classes_after_a_reordering`

## How it showed

Ingesting such a backup made all 150 labels wrong, without a note (`earlier_export_swaps_reordered_classes`).

## Cause

An export has one column per class, and did not say which.

## Fix

Its ZIP comment holds a hash of each class name, and every reader of an `.npz` applies that order. A label of an
unknown class is refused. A further array would have broken programs that index every array by row.

That also makes an export from before an added class readable. Labels of an earlier size are recorded with the classes
of that size (`export_after_added_class_has_wrong_record`).

## Cost

An export from before a renaming is refused, with the remedy. Exports of earlier releases, and arrays that a program
has loaded or saved again, have only indices.
