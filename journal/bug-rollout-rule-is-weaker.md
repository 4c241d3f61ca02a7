# A rollout ends on weaker evidence than in release 0.4.0

- State: open: A rollout can end with a mean loss of up to 2 points, or despite a node's own significant loss; after a reboot it can end in one round; and a small node that adds a sensor needs `promote`.
- Rank: 2
- Tests: `tests/mixture/test_rollout_limits.py`, and the other expected failures of [the review](test-review.md)

## What is known

The mixture's pooled gain has no margin. This returns parts of `rollout-ends-on-few-rows`, `restart-adopts-trial-encoder` and `small-node-rollout-never-ends`.

A node that is restored from its first rounds during a rollout can also serve the new encoder in its mixture at once, depending on the run
(`tests/node/test_retained_snapshots.py::test_disk_from_the_first_rounds_also_replaces_an_encoder_that_the_rollout_leaves_unchanged`). That is not diagnosed.
