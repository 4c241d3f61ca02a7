# Two published lists with equal names denote different classes

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: none
- Found by: an independent model that read the code of manifests
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[equal-class-lists-collide]`

## How it showed

`bicycle` was renamed to `cycle`, a new class got the name `bicycle`, and `cycle` was removed. `publish` accepted that list, which equals the first one, so a node that missed the manifests sees no change, while the others set the labels of `cycle` aside.

## Cause

A store finds its version in the published history by the names of its last list.

## Fix

`publish` refuses a list that was published before with other classes.

## Cost

The operator must choose another name or order for that list.
