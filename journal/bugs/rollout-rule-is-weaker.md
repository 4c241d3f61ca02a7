# A rollout ends on weaker evidence than in release 0.4.0

- State: fixed
- Rank: 2
- Tests: `tests/mixture/test_rollout_limits.py`, and the other expected failures of [the review](../test-review.md)

## Cause

The pooled gain had no margin, the node's own rows had no veto, and nothing recorded that a node had served in its rollout. Only replaced sensors supplemented a small pool.
A new model got weight for any gain above 0, also for a sensor whose encoder had not changed.

One rollout stayed open for 450 rounds with a positive gain and no `required_action`. Its record is gone. In the code, that state follows when one task or sensor has 5% more error.

## Fix

`mixture/acceptance.py` has the test of 0.4.0 again, with its margins. Each task and each changed sensor can also veto, at 10% more error. The own rows veto from half of
their margin if the error agrees. A rollout that fails without a negative gain has a `required_action` that names the cause. A weight needs a gain of one standard error.
