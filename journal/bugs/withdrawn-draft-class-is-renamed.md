# Labels of a withdrawn draft class become those of the next draft's class

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Promises: I62
- Scripts: `withdrawn_draft_class_is_renamed`
- Found by: an independent model that tested the latest repairs
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[withdrawn-draft-class-is-renamed]`

## How it showed

A fleet had published `[car, van, bus]`. A new node was enrolled with `tram` appended, then with the published list, and then with `bike` appended. It ingested samples each time.
Its trams became bikes, and it answered `bike` for 100 of 100 trams. Commit 0c5019ad keeps them apart.

## Cause

`write_class_drafts`, from [the fix for enrolled renamings](draft-renaming-loses-labels.md), records no list that its history already has. So the withdrawn draft stays the last one, and the next draft counts as its edit.

## Fix

If `enroll` returns from a draft to a known list, it appends that list to the drafts with its known keys. The next draft is an edit of it.
In 2,000 random sequences of 2 to 5 enrolled lists, of which a store missed a fifth, the store's keys differed from the intended classes in 118 before, and in 77 now. No sequence became wrong. In 70 of those, the last list is also a valid renaming of the published one: `[car, van]` and then `[car, van, tram]` make buses trams, unless each is published. The other 7 are [another bug](missed-draft-renames-removed-class.md).

## Cost

One more list in `class-drafts.toml` for each return.
