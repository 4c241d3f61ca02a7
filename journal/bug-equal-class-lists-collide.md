# Two published lists with equal names denote different classes

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that read the code of manifests
- Tests: `tests/control/test_class_histories.py::test_earlier_list_whose_names_now_denote_other_classes_is_refused`

## How it showed

`bicycle` was renamed to `cycle`, a new class got the name `bicycle`, and `cycle` was removed. `publish` accepted that list, which equals the first one, so a node that missed the manifests sees no change, while the others set the labels of `cycle` aside.

## Cause

A store finds its version in the published history by the names of its last list.

## Fix

`publish` refuses a list that was published before with other classes.

## Cost

The operator must choose another name or order for that list.
