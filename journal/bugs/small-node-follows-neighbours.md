# A node with few labels follows its neighbours to an encoder that is worse for it

- State: fixed
- Rank: 2
- Promises: P174
- Scripts: `wiped_node_serves_worse_encoder_in_rollout`
- Found by: the replays in rollout-ends-on-few-rows.md
- Tests: `tests/node/test_rollout_reports.py::test_neighbours_learn_of_a_loss_that_is_not_significant`, `tests/mixture/test_selection.py`, `tests/mixture/test_rollout_limits.py`

**How it showed.** Of 41 nodes with 12 labels, 4 lost 3.4 to 6.9 points at the switch. One with 300 lost 2.6. The test shows the rule's decision, not that loss.
In `upgraded_trial_keeps_rejected_encoder` with `WIPE=1`, a neighbour with 450 labels measures no loss from a one-unit encoder. A wiped node with
60 labels and no earlier definition therefore takes it, and falls from 58 to 30.

**Cause.** The pool excludes a loss of its mean, not of each node. Such a node holds out one or two rows, and its
[earlier models](../ensemble.md) end with their encoder.

**Why it stays.** If two models differ on a tenth of the rows, excluding 2 points takes about 700 of the node's own. To require that would
keep [nearly every node's rollout](small-node-rollout-never-ends.md) open, also where its neighbours gain 20 points.

## The limit

[The guarantees](../../docs/guarantees.md#what-a-few-labels-cannot-show) have the argument. It shows that some loss is unavoidable, and not that the measured one is the least.
A node's own rows now veto from half of their margin.

## Reopened

[An independent model](../test-review.md#bugs-that-were-closed-as-limits) did not accept this as a limit. The argument holds for a few points on 12 labels. It does not explain the loss of 28 points on 60 labels:
even 6 held-out rows include a disputed one with a probability of 86%. That node had no earlier encoder to compare with.

## Measured in 0.5.0

These are simulated fleets like `Fleet` of `tests/node/test_rollout.py`, at a5e00e82, scored every third round. No code was changed.

| case | seeds | result |
| --- | --- | --- |
| A node with 60 labels is promoted to a one-unit encoder, and then wiped, without earlier definitions. It has three neighbours in a line with 400 labels, or one with 450. | 701 to 703 each | The promotion costs 17 to 28 points, as requested. After the wipe the node answers 503 for the remaining 27 or more rounds, in all six runs. |
| 36 nodes with 12 labels, in 12 rollouts to other layer sizes, for 60 or 70 rounds | 701 to 706 | 23 ended their rollout, and none of those fell by more than 1.5 points. One of the other 13 fell by 2.3 for a while. |

The loss of 28 points after a wipe did not recur in those runs. Its original script was not available.
The losses of 0.4.0 came from other fleets, so the two figures are not paired.

It does recur with a smaller neighbour. At 48ebe7ee, with one neighbour of 200 labels whose rollout was still open, the wiped node served the one-unit encoder and ended
23 and 14 points lower (seeds 711 and 712). With 300 or 450 labels it answered 503 (seeds 713 to 716). `tests/node/test_repeated_trials.py` covers only such larger neighbours.

## Fix

A neighbour reported a loss of 0 unless it was significant, which 20 held-out rows rarely show. It now reports the measured loss, or that of a task which is significantly worse.
The wiped node also gets [the replaced definition from the manifest](reinstalled-node-never-answers.md). Without that definition, noise on the neighbours' rows can
now keep it at 503 until their rollout ends. The limit above remains for a node that was not wiped.
