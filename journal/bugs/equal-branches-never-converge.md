# Two equal branches across a slow path stay forked

- State: fixed
- Rank: 1
- Promises: P8, P18
- Scripts: `equal_branches_never_converge`
- Found by: an independent model that tested the mesh
- Tests: `tests/sync/log/test_slow_paths.py::test_sides_that_grow_equally_agree_after_a_heal`

**Cause.** Each side compared its latest head with an older head of the other.

**Fix.** Nodes report a rival head to their sequencer, which compares it with its own entry of that round. The winner raises its
order by 12 entries' growth (`sync/log/rivals.py`). The script's four power cuts healed in 5 to 10 rounds. Rounding the order was
rejected on paper: a small side with a later term would win ties.

**Limit.** With a hop of 0.25 round, above the bound's assumption, a first version that waited one round longer took 17 to 20
rounds in simulation.
