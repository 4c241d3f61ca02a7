# Some changes of classes restore deleted samples or swap labels

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 1
- Promises: P84, P89, P138
- Scripts: none
- Found by: an independent model that tested the fixes for changed classes
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[class-changes-misread-labels]`, `tests/storage/test_class_changes.py::test_running_node_refuses_indices_of_another_class_order`

## How it showed

Giving names to `class_count` classes, or renaming one class while adding another, made a repeated ingest restore 100
deleted samples. After a reordering, an ingest before the node's restart, or a relabelling from a stopped node's export,
made 150 of 150 labels wrong. A removed class became an added one. The cases were named
`renamed_class_restores_deleted_samples`, `class_names_restore_deleted_samples`,
`renamed_and_added_class_restores_deleted`, `ingest_before_restart_permutes_labels`,
`stopped_export_ignores_class_order` and `removed_class_becomes_added_class`.

## Cause

The first fix of journal/bugs/reordered-classes-swap-labels.md keyed classes by name, and applied a new order only when
the store was opened for writing.

## Fix

A class's key is its first index. Readers apply the configured order. The client sends a hash of its classes, and a node
with other ones refuses the request. Labels of a list that has lost a class are kept in the size of a larger list.

## Cost

A periodic `ingest` fails between the `enroll` of reordered classes and the node's restart.

After a class is removed, the stored labels do not train until their files are ingested again, as after any change of
the number of classes. `removed_class_becomes_added_class` waits for a model without that ingest, so it ends with
status 2 and gives no verdict. Only the unit test shows that fix.
