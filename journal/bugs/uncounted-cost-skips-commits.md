# An encoder whose time is not in matrix products made the node skip commits

- State: fixed
- Rank: 3
- Promises: P106
- Scripts: `uncounted_encoder_cost_skips_commits`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_user_code_failures.py::test_round_meets_its_deadline_with_an_encoder_whose_cost_is_not_counted`

## How it showed

With `svdvals` in the encoder, many rounds had no commit.

## Cause

The operator count made one chunk of all samples, and the deadline is checked between chunks.

## Fix

Chunks for user code start at 32 rows and grow with the finished rows. After the deadline, such a node skips the pass under
its stepped weights. Matrix decompositions now have a cost.

## Cost

In a round that misses the deadline, a node with user code has no kernel head on the stepped weights.
That lost up to 56 points, so [such a fit now takes several rounds](../late-jobs.md) instead.
