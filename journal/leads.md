# Leads that are not yet bugs

None has a test. [The list of bugs](bugs.md) has those that were confirmed.

- In `audit changes --seed 302`, one node dipped by 2.8 points with no fault.
- The winners of a fork dipped by 10 to 16 points for several rounds, perhaps from the loser's sections.
- A hub with failing leaves scored 50 to 59 in five runs, against 58 to 65 in four at 3f129c4.
- Three score drops in recorded fleets, one of F1 81 to 16, may come from the harness's own wrong labels.
- The privacy budget's hashes missed up to half of very noisy repeated scenes, which would renew their budget.
- With a sensor that has only 12 rows, requests with that sensor alone get status 200 at a score of 17 to 25.
- A slow sensor's rolling log that spans two earlier files can be stored again.
- With an encoder that takes a logarithm, `held_out_score` once became null and stayed so.
- At 50% loss, a wrong clock takes 23 to 36 rounds to be confirmed.
- `holder_count` can be too high, and a leaf lags while `budget_bytes` is being lowered.

These tests pass close to their limits, so a change to early training can fail them:
`test_loser_blends_with_its_branch_only_if_the_winner_trained_apart`, `test_node_that_answers_before_it_has_caught_up_is_found` and
`test_neighbor_with_a_rotation_corroborates_one_new_label`.
