# A rollout can end a few points below the retained model

- State: open: a rollout can end on a gain that its few held-out rows measured by chance, and a node then scores up to 3 points lower until the new encoder has trained further.
- Rank: 3
- Promises: P174
- Scripts: none
- Found by: `audit changes --seed 302 --round-seconds 2`, in one run
- Tests: `tests/node/test_gain_pool.py::test_rollout_does_not_end_on_41_rows_that_cannot_exclude_a_loss`

**How it showed.** A node switched at a pooled gain of 3.9 points on a weight of 115 rows. On the audit's rows it went from 93.2 to
90.9, 2.6 below its best, and had recovered 30 rounds later. The test shows the rule's decision, not that loss.

**Cause.** The switch follows P141, but a weight of 100 can be as few as 36 distinct rows, which cannot resolve 2 points.

**Fix.** None was tried. More rows would keep [small nodes' rollouts](bug-small-node-rollout-never-ends.md) open. A blend across the
switch would halve the loss, but both halves of a blend must have the same encoder definitions. A `validation_file` replaces these rows.
