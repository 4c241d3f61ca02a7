# A new name renames the wrong class if the same edit brings back a removed one

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 2
- Scripts: none
- Found by: an independent model that read the class changes, as a lead
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[returning-class-misdirects-renaming]`

## How it showed

In-process, a fleet published `[car, bus, bicycle]`, `[car, bus]`, `[car, bus, tram]` and `[bicycle, bus, streetcar]`. `publish` accepted each, and the stored cars then trained as streetcars.
By [the manual](../../docs/operations/rollouts.md), `streetcar` renames `tram`, whose index it has.

## Cause

In a list of unchanged size, `_assign_keys` in `storage/class_changes.py` gives a new name the first class that has left, here `car`.
`check_renamings` compares only the two lists, takes `bicycle` for the new name of `car`, and so sees no renaming at another index.

## Fix

None has been tried. Publishing the return and the renaming separately avoids it.
