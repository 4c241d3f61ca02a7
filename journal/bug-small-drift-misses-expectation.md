# `drift-small` misses its own expectation on some seeds

- State: open: After a small turn with few new labels, the mesh may close only 85% of its gap to central training, where `drift-small` expects 90%.
- Rank: 3
- Promises: P113
- Scripts: none
- Found by: the journal
- Tests: `tests/simulator/test_small_drift.py`

## How it showed

`sheafmesh simulate scenarios/drift-small.toml --seed 201` closes 85.2% of the gap to central training, and expects 90%.
Seed 0 passes.

## Cause

It was not traced in the whole scenario. With 8 nodes of 10 to 60 labels and 40 rounds, the mesh closes 51% of the gap, and 99% with
`encoder.privacy=off`, so there the privacy budgets limit the shared encoder.

## Fix

None was tried. The test of the whole scenario runs only with `--runxfail`, since it takes about 10 minutes on 4 cores.
