# After two rejected definitions, a trial node keeps a rejected encoder when the original is restored

- State: fixed
- Rank: 2
- Promises: P142
- Scripts: `second_trial_keeps_rejected_encoder`
- Found by: an independent model that tested the fixes
- Tests: `tests/node/test_repeated_trials.py::test_trial_node_returns_to_the_log_that_its_neighbours_have_kept`

**How it showed.** A node with 60 labels went from 61 to 34, and stayed there although it was in sync with the original log.

**Cause.** [The record of the encoders from before a promotion](undone-trial-keeps-rejected-encoder.md) was cleared by a further
change, and overwritten by a further promotion.

**Fix.** A further change moves it to a list of the last 8, which a rollout that ends on its gain clears. The node has deleted those logs,
so it returns to one only once it has fetched it with some evidence, and with half that of the served one.

**Cost.** None.
