# A lost branch leaves on noise: the last of five failing fault seeds

- State: fixed
- Rank: 2
- Scripts: `python benchmarks/fault_seeds.py --first-seed 950199 --seed-count 1 --publications`, at 5c8ab9ea
- Tests: `tests/mixture/test_rollout_limits.py::test_lost_branch_with_a_weight_leaves_only_if_the_winner_is_significantly_better`, `tests/mixture/test_rollout_limits.py::test_lost_branch_stays_for_a_sensor_that_it_predicts_better`

## The seeds

The first five failed at 882e215c, and 960418 was the one failure in about 650 later seeds. All six pass at 9425af72.

| seed | `--publications` | cause |
| --- | --- | --- |
| 950199 | yes | See below. It had passed only because the run took another course. |
| 950249 | yes | [The checker required a rollback](checker-requires-old-copy-to-serve.md). |
| 950289, 950296 | no, yes | [A catch-up interrupted a rollout](catch-up-interrupts-rollout.md). |
| 950426 | no | [Rejected updates entered the stepped weights](rejected-update-enters-stepped-weights.md). |
| 960418 | no | [A narrow encoder displaced the better head](narrow-encoder-displaces-readings.md). |

## Cause

A node with 564 labels loses a fork in round 46. Its two retained slots keep 0.44 of the weight. On its 45 held-out rows the winner's error is lower by 12 ± 22%, which
`_is_superseded` accepts as not inferior. Both slots leave in round 61, and the score falls from 78.1 to 71.9.

## Fix

The winner's error must now be significantly lower, and no subset of sensors may have 10% more error. In that run, the first condition kept the slots, and the node remained above 75.7.
The seed has not been replayed at 5c8ab9ea with the final rule.

## Cost

A lost branch that is about as good as the winner stays until its prior fades. That costs a forward pass in each prediction, and keeps `encoders_in_sync` false.
