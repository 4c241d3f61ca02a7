# A node that is enrolled with an unpublished renaming loses its labels of that class

- State: open
- Rank: 2
- Scripts: `draft_renaming_loses_labels`
- Found by: an independent model that tested manifests
- Expected to fail: `tests/storage/test_draft_classes.py`

## How it showed

A fleet had appended `bus` to `[car, van]`. The operator renamed it to `coach`, and enrolled a node, which stored 92 coaches and received the earlier manifest before the renaming.
Those labels stayed in a fourth class that never trains. No release had this.

## Cause

`_translate_keys` takes a list that the history lacks for an edit of the first published list with the most of its names, here `[car, van]`. A draft follows the last one.

## Why it is open

[A list from before the history](bug-list-before-history-takes-other-class.md) has the same names and the same history, and needs the first. The store does not record which kind it has. No fix has been tried.
