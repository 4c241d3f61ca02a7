# A long scene takes nearly all centres of the kernel heads

- State: fixed
- Rank: 2
- Promises: P2, P54
- Scripts: `parked_scene_takes_kernel_centres`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_retention.py::test_repeats_that_train_have_uniform_keys`

## How it showed

7,000 parked rows after 250 of drives took the accuracy from 71 to between 56 and 65.

## Cause

The repeats that train were those with the least keys. The kernel's centres, and the [frames in shared updates](repeated-scene-stands-out.md),
are chosen by the least keys too.

## Fix

The repeats are chosen by a hash of their keys, so those that train have uniform keys.
