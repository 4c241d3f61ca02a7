# A new name renames the wrong class if the same edit brings back a removed one

- State: open
- Rank: 2
- Scripts: none
- Found by: an independent model that read the class changes, as a lead
- Expected to fail: `tests/control/test_class_histories.py::test_new_name_does_not_rename_the_class_whose_index_a_returning_class_takes`

## How it showed

In-process, a fleet published `[car, bus, bicycle]`, `[car, bus]`, `[car, bus, tram]` and `[bicycle, bus, streetcar]`. `publish` accepted each, and the stored cars then trained as streetcars.
By [the manual](../docs/changes.md), `streetcar` renames `tram`, whose index it has.

## Cause

In a list of unchanged size, `_assign_keys` in `storage/class_changes.py` gives a new name the first class that has left, here `car`.
`check_renamings` compares only the two lists, takes `bicycle` for the new name of `car`, and so sees no renaming at another index.

## Fix

None has been tried. Publishing the return and the renaming separately avoids it.
