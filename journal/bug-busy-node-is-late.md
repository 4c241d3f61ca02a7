# A busy node needs more CPU than in 0.4.0, and fails the audit

- State: open: Under heavy requests and labels a node takes 1.4 to 1.8 times the CPU of 0.4.0. With the audit's rounds of 1.25 s, one with three sensors commits late and falls out of sync, and one prediction timed out.
- Rank: 3
- Found by: [the release's audits](release-0.5.0.md#audits)
- Tests: none

## What is known

Training, large predictions and the compiler share one interpreter lock, so more cores do not help. The compiler is down to 6% of the trainer.
At 200 labels a round, `find_scene_clusters` takes 25 to 30%, since added and evicted rows cause a recount every 1.3 rounds. The timeout was not traced.
