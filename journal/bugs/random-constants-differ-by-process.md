# An encoder's random constants differ in each process

- State: fixed
- Rank: 1
- Promises: P29, P37, P104
- Scripts: `numpy_random_constants_differ_by_process`, `upgrade_reseeds_user_constants`, `second_build_gets_mutated_arguments`, `import_time_constant_differs_by_process`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_random_constants.py`

## How it showed

With a projection from `np.random`, the node scored 92, but `evaluate`, the export and the pin after a restart scored 2
to 14.

## Cause

Constants are not stored, and only PyTorch's generator was seeded. For an adapter, none was.

## Fix

From `format_version = 4`, the generators of PyTorch, NumPy and Python are seeded for encoders and adapters. A user's
factory is called twice, and refused if the results differ.

## Cost

A start builds a user's encoder twice.

## Attempts that failed

Seeding in every fleet changed the constants of a module that seeds NumPy at its import, and took a pinned model from 75
to 12 after the upgrade. The second call at first got the arguments that the first had changed.

The repair of the first of those left the import unseeded, so a constant at the top of a module differed. The import is
now seeded, and keeps its own seeds.
