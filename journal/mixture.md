# One rule for the served model

State: in the product. [The served model](../docs/design/mixture.md) has the rule. This page has the reasons, the measurements and what is open.

## Problem

Three mechanisms decided what a node served: earlier models, the blend after a lost fork, and rollouts. Each made a discrete choice
on too few held-out rows. A fork's loser [discarded a better model](bugs/fork-loser-discards-better-model.md), a blend
[ended on the worse branch](bugs/blend-ends-on-worse-branch.md), and a rollout [hid the loss of one sensor](bugs/rollout-hides-single-sensor-loss.md).

## Options

These are replays of recorded simulations, on seeds that were not used for tuning. "Better" and "worse" are rollouts to such an encoder.

| rule | of 30 small fleets, those that drop over 2 points | lidar | cameras | `district` | better | worse |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 0 | 53.0 | 97.2 | 85.7 | 71.3 | 74.4 |
| The current model alone | 8 | 53.4 | 96.5 | 86.0 | 75.2 | 51.9 |
| **Stacking, three models** | 0 | 53.1 | 97.4 | 85.5 | 74.6 | 74.9 |
| Stacking with `local` as a fourth | 1 | 53.2 | 96.9 | 84.8 | 74.5 | 75.2 |
| Exponential weights | 8 | 53.4 | 96.8 | 84.2 | 75.2 | 75.0 |
| Cross-validated heads | 1 | 28.4 | 90.3 | 77.6 | 74.7 | 75.2 |

Exponential weights select on noise. Cross-validation rewards encoders that have memorised the folds.

## Decisions

- **Statistics are pooled per slot, not as one matrix.** Neighbours hold different slots. With the weight v on a frozen model, the error changes by
  2 · slope · v + curvature · v². Those two are pooled. The correlation of two frozen models needs no labels, so it comes from the node's own rows.
- **A node keeps reporting a slot that has left,** with decaying rows. Otherwise a large node's evidence vanishes just when it is decisive.
- **Rollouts still end by themselves.** Stacking gives two equal encoders half of the weight each, forever.
- **The transfer of replaced logs stays.** Without it, a node that is wiped in a rollout to a worse encoder serves that encoder or nothing.
- **The backup of snapshots beside `identity_file` stays.** No peer has those entries, and they hold up to two thirds of a small node's weight.
- **A return to an earlier definition withdraws all later ones.** As an ordinary rollout, it let a canary keep its more accurate encoder and announce it,
  so that its neighbours fetched it. A node now remembers the encoders that rollouts have replaced, and `fleet.earlier-*.toml` gives a wiped node the same order.

## What the product needed beyond the replays

Each row is one change, with the simulated case that showed it.

| first version | what went wrong | change |
| --- | --- | --- |
| Plain stacking in a rollout | A one-unit encoder got weight, since averaging lowers the squared error. | No weight while it is worse. |
| A rollout compares with the replaced model | That was an untrained winner beside a lost branch. The rollout ended, and the score fell from 93 to 45. | It compares with the better of the two. |
| The mean over the replaced sensors' gains | One good encoder ended the rollout of a bad one. | The worst one counts. |
| Own and pooled rows are added | 41 rows return through a relay, and counted as over 100. | Pooled rows count only beyond that echo. |
| A prior of 1 for `local` after a switch | A node with 10 labels kept it beside a log with 200. | The prior fades with the ratio of the evidence. |
| Weights stay while there are no rows | The same node never left its first weights. | They only stay below the fading prior. |
| Every slot's gain is reported | A node's datagrams depended on its `local` model. | Nothing is reported about that, or about under five rows. |
| A frozen model takes all local steps | A wiped node with 12 labels fell from 44.1 to 33.0. | The steps are scaled as for `shared`: 42.2. |
| A slot with all of the weight becomes the base | The served encoders differed from the log without being private (fault seed 81100). | The current model stays the base, and is skipped. |
| One threshold gives and removes the new model's weight in a rollout | In an audit, that weight jumped between 0.48 and 0, and the score by 2.3 points. | The weight stays until the model is worse. |
| An earlier `local` stays until the rows exclude a loss | The rows that had chosen it by chance kept it for good, on a node without a fault. | It leaves once 25 rows do not choose the fully trained `local`. |
| Any slot may get weight | See the next table. | A faded slot must be the better model. |

`district` on seeds 5 and 6, with each variant applied to the same models and rows. Brackets give the mean number of slots with a weight.

| variant | round 10 | round 16 | round 29 |
| --- | --- | --- | --- |
| Plain stacking | 80.9, 82.3 (0.9) | 83.0, 85.4 (1.7) | 84.84, 86.70 (1.4) |
| **A faded slot must be better** | 80.9, 82.3 (0.8) | 83.0, 85.4 (1.3) | 84.91, 86.77 (0.8) |
| A prior of 15 rows | 80.8, 82.3 (0.8) | 82.9, 85.5 (1.4) | 84.89, 86.83 (1.0) |
| Neighbours count as 100 rows | 80.9, 82.2 (1.0) | 82.9, 85.1 (1.8) | 84.67, 86.53 (1.4) |
| The current model alone | 81.3, 82.5 | 83.4, 85.7 | 84.93, 86.79 |

So the mixture costs 0.2 to 0.4 points while the log still learns, and 0.02 at round 29. Those two seeds also chose the variant.

**Wrong guesses.** Fault seeds 90482 and 6502 looked like losses of a fork. In both, all of the node's models fell together, since the drift correction had
replaced its labels. No weight can notice that. A small node beside a large one with another task once scored as well as alone, but only
through a switch to `local` in its last round.

## Snapshots while the log still learns

On real lidar the snapshots cost 2 points by round 24. A row of beam powers counted as one observation, so the prior outweighed 18 of them. The variance of the rows' error gains shows
that each is worth 3 to 5. These are replays of lidar's seed 202 and of 16 small fleets, eight of which are known to lose points. They also chose the variant.

| variant | lidar, rounds 14; 19; 24 | small fleets: final score | their mean largest drop |
| --- | --- | --- | --- |
| A row is one observation | 40.8; 44.4; 46.4 | 75.52 | 0.90 |
| **A row counts for its independent targets** | 41.6; 46.0; 48.2 | 75.51 | 0.91 |
| Every row counts four times | 41.4; 45.8; 48.0 | 75.51 | 0.91 |
| A snapshot's prior falls with the log's evidence | 41.4; 45.7; 48.1 | 75.61 | 1.09 |
| Its prior falls exponentially with its error | 41.3; 45.7; 48.0 | 75.57 | 1.02 |
| The current model alone | 42.4; 46.6; 48.5 | 75.36 | 1.76 |

## Measurements

All are simulations. They ran before a snapshot's prior faded with the fleet's labels, and before the last four rows of the table of changes.
They also include other changes since 0.4.0. The earlier figures are recorded ones, from docs/performance.md and a run of `district`, and were not repeated.

| check | earlier | with the mixture |
| --- | --- | --- |
| Real cameras, seeds 201 to 203, round 25 | 97.4, 97.8, 97.7 | 97.4, 97.5, 96.8 |
| Real lidar, the same seeds, round 50 | 52.7, 52.5, 52.5 | 52.2, 48.6, 52.9 |
| `district`, seed 201, round 30 | 85.9 | 85.5 |
| The ray-traced city | | not run |
| Fault seeds from 160000 | | 2 of 123 fail. Both have findings of `replica`, and pass at aa6fd9f8. |
| Fault seeds 81018, 90482, 6502 and 700583 | the first two fail | pass |
| Fault-free fleets from 150000 that break a promise | 3 of 100 other fleets | 0 of 34 |
| Their nodes that exceed the bound beside promise 5 | | 0 of 174; the largest loss is 4.2 points |

The loss of 3.9 points on lidar's seed 202 has no known cause.

## Open

- [3 of 183 fresh fault-free fleets](bugs/few-labels-fall-below-best.md) break promise 5, where the aim is 1 of 200.
- The losses against training alone are still those of 0.4.0. The drift benchmark was not repeated after the filter's last changes; two camera seeds were replayed.
- [A score dips while labels keep arriving](bugs/score-dips-in-label-stream.md), which no slot prevents.
- In fault seed 950199 with publications, at a5e00e82, two lost branches with 0.44 of the weight leave as no better than the winner, and the score falls from 78 to 72.
  Requiring a gain of one standard error only delays that by 14 rounds. A significant gain and no lower score prevents it, but keeps equal branches for good, and is not in the product.
- The count of independent targets was measured on lidar's seed 202 alone, which also chose it.
- `mixture/selection.py` holds both the weights and the rollout's pooling, and should be split.
- A slot without weight costs nothing in a prediction. Until it leaves after 10 rounds, it is still refitted when samples arrive, since the weights need its residuals.
- On a node with under about 25 held-out rows, a lost branch that is as good as the winner keeps its weight, and `encoders_in_sync` stays false meanwhile.
- `local` is still chosen by a test, and is no member of the mixture. That keeps [a small node worse than alone](bugs/worse-than-alone.md).
- Heads, normalisation and fusion parameters are still one dictionary, `ModelState.private`. Only the members have become typed fields.
