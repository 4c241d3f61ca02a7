# A node that is enrolled with an unpublished renaming loses its labels of that class

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: `draft_renaming_loses_labels`
- Found by: an independent model that tested manifests
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[draft-renaming-loses-labels]`

## How it showed

A fleet had appended `bus` to `[car, van]`. The operator renamed it to `coach`, and enrolled a node, which stored 92 coaches and received the earlier manifest before the renaming.
Those labels stayed in a fourth class that never trains. No release had this.

## Cause

`_translate_keys` takes a list that the history lacks for an edit of the first published list with the most of its names, here `[car, van]`. A draft follows the last one.

## Fix

[A list from before the history](list-before-history-takes-other-class.md) has the same names and the same history, and needs the first, so only `enroll` can tell them apart.
It appends an unpublished list to the history as a canary, in `class-drafts.toml`. A node uses that file while it extends the published history.
Of 4,000 random histories with one draft, 301 gave a class another key before, and none does now.

## Cost

One more file in the fleet directory and in each node's, once a draft has been enrolled.

## Limit

Nothing records a draft that is written into a node's own `fleet.toml`, or enrolled during a canary. The record ends if another list is published first.

Such a draft can also mislabel samples. In-process, a fleet published `[car, bus, bicycle]` and then `[car, bus]`, which a store applied. With `[car, bus, tram]` in that node's own `fleet.toml`, its bicycles trained as trams.
Both published lists have two of the draft's names, so it counts as an edit of the first. The same draft kept the classes apart if `enroll` had recorded it. No fix has been tried.
