# Leads that are not yet bugs

None has a test. [The list of bugs](bugs.md) has those that were confirmed.

- Three score drops in recorded fleets, one of F1 81 to 16, may come from the harness's own wrong labels.
- A fork's loser with 700 labels once fell from 60 to 44, while it served `shared` and was in sync.
- Two recorded fleets on overloaded cores had gaps between commits, and one missed its heal.
- Nodes without labels sometimes took the sequencer's role from a log with four entries and 2,000 labels.
- After an antenna's correction, one of several seeds dipped from 88 to 48 before it reached 95.
- Repeated states with missing sensors and labels got wrong answers in 2 of about 140 random data sets.
- 450 distinct isotropic rows beside one scene counted as one cluster, so the scene's weight in updates was not limited.
- Without ids, repeating a file with a constant position once added a row. A thinned discrete log before the full one duplicated 200.
- `_local_reliability` is lost at a restart. A `promote` that has timed out may still apply.
- At 50% loss, a wrong clock took 23 to 36 rounds to be confirmed. Simulated peers take at most 9; candidates were not tried.
- A clock announces a refusal to all peers, so one reset clock may let one fast clock win. A candidate that is lost again is not asked first.
- A stale `identity.key.models`, after a failed write, may bring dropped models back. In two restores, the disk's own earlier model vanished.
- Empty entries during an outage may raise a branch's evidence.
- `export` fails for an encoder with `pack_padded_sequence`. 1% of regression labels of -9999 give a score of 0, as in 0.3.0.
- `benchmarks.reading_privacy.review --situation images` raises `StopIteration`, as in 0.3.0.

These tests pass close to their limits, so a change to early training can fail them:
`test_loser_blends_with_its_branch_only_if_the_winner_trained_apart` and `test_node_that_answers_before_it_has_caught_up_is_found`.
