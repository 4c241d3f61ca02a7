# A busy node needs more CPU than in 0.4.0

- State: open: Under heavy requests and labels a node takes 1.3 to 1.4 times the CPU of 0.4.0. With the audit's rounds of 1.25 s, one with three sensors is near the limit of `progress` after a start or a deletion.
- Rank: 3
- Found by: [the release's audits](release-0.5.0.md#audits)
- Tests: `tests/runtime/test_slow_refit.py::test_node_commits_during_a_long_refit_after_a_deletion` (expected failure)

## What is known

Training, large predictions and the compiler share one interpreter lock, so more cores do not help. A mixture has up to three models, and a deletion refits all of them.
The steps and the embeddings have deadlines, but the heads' fit has none, and a commit waits for it. The test shows that with a fit that does not end.
[A busy node](busy-node.md) has the profile, the changes so far and the audits.

## Late answers after a restart

The audits of 0.5.0 had two more failures on an overloaded machine. Neither was reproduced, and their records were not examined again.

- A restarted node refused a prediction after about a round, once after a status with `is_ready`. In three restarts of a node with three sensors
  and 2,000 samples on busy cores, the first model came 0.6 to 1.0 s after the first status, and answered 0.03 to 0.17 s later. So the delay is the first job's.
  The server now supplies `is_ready`, so a status cannot be ahead of the predictions.
- A prediction and the status got no answer for over 5 s. In the same runs, a first compilation of 0.11 CPU s took 2.5 s, and a prediction that needed the trainer
  took 17 times its CPU time. That suggests starvation of the trainer's threads, which share one interpreter lock. No prediction took over 0.22 s, and the event loop never lagged by over 0.6 s.
