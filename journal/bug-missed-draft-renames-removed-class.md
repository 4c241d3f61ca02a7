# A store that missed a draft gives a removed class's labels to a renamed one

- State: open
- Rank: 2
- Promises: I62
- Scripts: none
- Found by: an independent model that tested the latest repairs
- Expected to fail: `tests/control/test_withdrawn_draft.py::test_store_that_missed_a_draft_does_not_rename_its_removed_class`

## How it showed

A fleet has published `[car, van, bus]`. A new node with labels is enrolled with `[car, bus]`, and then with `[car, coach]`; neither is published.
If its store was not opened between the two, its vans become coaches. Otherwise its buses do, as intended. This kind was 7 of 2,000 random sequences of enrolled lists.

## Cause

The second draft is ambiguous, and `write_class_drafts` suppresses that `InputError`. It records no keys for the list, so the store infers them from its own last list.

## What to try

Let `enroll` refuse such a draft with that error. No fix was tried. Publishing each change separately avoids it.
