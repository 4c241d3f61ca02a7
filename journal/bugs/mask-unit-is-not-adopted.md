# A mask that changes from 0/255 to 0/1 is not adopted as a new unit

- State: fixed; no release had it
- Rank: 2
- Scripts: `mask_unit_change_is_never_adopted`
- Found by: an independent model that tried to break the fix of [new classes as a new unit](new-classes-count-as-new-unit.md)
- Tests: `tests/data/test_units.py::test_mask_of_0_and_1_replaces_one_of_0_and_255`

## How it showed

After the detector's output changed, both kinds of mask trained in the frame of the larger one, and the node answered wrongly.

## Cause

The exemption of dark frames covered all integers from 0 to 255.

## Fix

It applies only if a reading has two different positive values.

## Cost

None.
