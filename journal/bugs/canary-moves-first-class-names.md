# A canary that first names the classes gives its group other labels than the rest

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[canary-moves-first-class-names]`

## How it showed

In-process, a canary named the classes of a task with `class_count = 3`, and was aborted. The next manifest had two other names. The group's labels of those classes no longer trained, and the other nodes' did.
`publish` also accepted the canary's names in another order, which only the group takes for a reordering.

## Cause

The new list was an edit of the canary's, which most nodes never had. They take the first stable list for the names of their indices.

## Fix

Until a list is stable, each name gets the key of its index. A name that a canary had at another index is refused: it may reorder the classes, or correct a wrong order.

## Cost

Such a reordering or correction takes two changes.
