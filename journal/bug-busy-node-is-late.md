# A busy node needs more CPU than in 0.4.0

- State: open: Under heavy requests and labels a node takes 1.3 to 1.4 times the CPU of 0.4.0. With the audit's rounds of 1.25 s, one with three sensors is near the limit of `progress` after a start or a deletion.
- Rank: 3
- Found by: [the release's audits](release-0.5.0.md#audits)
- Tests: `tests/runtime/test_slow_refit.py::test_node_commits_during_a_long_refit_after_a_deletion` (expected failure)

## What is known

Training, large predictions and the compiler share one interpreter lock, so more cores do not help. A mixture has up to three models, and a deletion refits all of them.
The steps and the embeddings have deadlines, but the heads' fit has none, and a commit waits for it. The test shows that with a fit that does not end.
[A busy node](busy-node.md) has the profile, the changes so far and the audits.
