# An encoder with an attribute dictionary is refused, and a weak reference points at the original

- State: fixed
- Rank: 3
- Promises: P104
- Scripts: none
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/data/test_module_copy.py`

## How it showed

A node did not start if its encoder held options whose `__getattr__` raises `KeyError`. A layer that the encoder called
through `weakref.ref` was the prototype's, and so never trained.

## Cause

`deepcopy` asks each object for `__deepcopy__`, and does not copy weak references.

## Fix

Copies share such options, and a weak reference to a layer becomes a reference to its copy.

## Cost

None.

## Attempts that failed

None.
