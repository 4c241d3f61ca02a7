# A branch that loses to a log with four times its evidence is discarded uncompared

- State: fixed
- Rank: 1
- Promises: P31, P63
- Scripts: `lost_fork_skips_blend`
- Found by: an independent model that tested the mesh under faults
- Tests: `tests/node/test_candidate_inputs.py::test_lost_branch_that_scores_better_serves_whatever_the_evidence_of_the_winner`

## How it showed

After a heal with a larger site, a node with 200 labels fell from 79 to 39.

## Cause

Evidence counts labels at any site, and it overrode the held-out rows.

## Fix

The lost model is always fitted and compared. One with little evidence is discarded only when it does not score better.

A blend keeps LOCAL from serving, so a late joiner then kept the model of its catch-up for good: 86.6, where LOCAL gives
89. LOCAL now replaces a retained model with little evidence once it scores as well.

## Cost

One more fit of the heads after such a fork.
