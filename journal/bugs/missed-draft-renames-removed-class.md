# A store that missed a draft gives a removed class's labels to a renamed one

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Promises: I62
- Scripts: none
- Found by: an independent model that tested the latest repairs
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[missed-draft-renames-removed-class]`

## How it showed

A fleet has published `[car, van, bus]`. A new node with labels is enrolled with `[car, bus]`, and then with `[car, coach]`; neither is published.
If its store was not opened between the two, its vans become coaches. Otherwise its buses do, as intended. This kind was 7 of 2,000 random sequences of enrolled lists.

## Cause

The second draft is ambiguous, and `write_class_drafts` suppresses that `InputError`. It records no keys for the list, so the store infers them from its own last list.

## What to try

Let `enroll` refuse such a draft with that error. No fix was tried. Publishing each change separately avoids it.
