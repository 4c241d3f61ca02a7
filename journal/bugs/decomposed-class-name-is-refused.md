# A class name in decomposed Unicode is refused

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested users' code and data, as a lead
- Tests: `tests/tasks/test_class_name_forms.py`

## How it showed

A label from a macOS file name was refused with "got 'vélo', expected one of car, bus, vélo".

## Cause

Names were compared by their code points.

## Fix

A name without an exact match is compared in the composed form.

## Cost

None: names that matched before match the same class.
