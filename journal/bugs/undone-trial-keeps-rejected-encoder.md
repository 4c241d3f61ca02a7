# A node that was promoted on trial keeps the rejected encoder after the change is undone

- State: fixed
- Rank: 2
- Promises: P142
- Scripts: `undone_trial_keeps_rejected_encoder`, `wiped_node_keeps_undone_encoder`
- Found by: an independent model that tested upgrades and changes
- Tests: `tests/node/test_undone_changes.py::test_node_that_was_promoted_on_trial_returns_to_the_earlier_encoders`, `tests/node/test_replaced_logs.py::test_wiped_node_that_took_the_new_log_follows_the_reversal`

**How it showed.** A node with 60 labels went from 57 to 29, and stayed there until a second `promote`.

**Cause.** The return opened an ordinary rollout, which the node had too few rows to end.

**Fix.** A promotion records the encoders that it replaces, and so does a wiped node that takes the new ones.
A rollout back to exactly those ends after the catch-up, as an undone
rollout does, unless they are significantly worse on the node's own rows.

**Cost.** Such a return is not otherwise compared, however long ago the promotion was.

**Attempts that failed.** The first fix also applied after a third definition had deleted the earlier log, and took a node from 76 to 22
(`return_to_discarded_log_skips_rollout`; `test_return_after_a_promotion_is_compared_if_the_earlier_log_is_gone`). A return after another change now
requires [a log with evidence](second-trial-keeps-rejected-encoder.md), and the earlier logs must have half the evidence of the served ones.
