# After a class is inserted, a client's indices name other classes

- State: fixed
- Rank: 1
- Promises: P90, P138
- Scripts: none
- Found by: an independent model that tested ingest and the file readers
- Tests: `tests/storage/test_class_changes.py::test_indices_of_a_client_are_accepted_only_if_its_classes_start_those_of_the_node`

## How it showed

A client from before the edit stored 150 of 150 labels as other classes (`inserted_class_shifts_client_indices`).

## Cause

The node compared the classes only if their numbers were equal.

## Fix

The client's classes must be the first of the node's.

## Cost

A client with an appended class is refused until the node restarts.
