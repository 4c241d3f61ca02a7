# One rule for the served model

State: designed and simulated, but not in the product. The branch `stacking-mixture`, based on c316acf, has the source
without a migration, tests or docs. Only [the withdrawal of encoders](#a-withdrawn-encoder-stays-withdrawn) is on main.

## Problem

Three mechanisms decide what a node serves: earlier models, the blend after a lost fork, and rollouts. Each makes a discrete choice
on too few held-out rows. A fork's loser [discards a better model](bug-fork-loser-discards-better-model.md), and a small node
[keeps a worse one](bug-earlier-models-withhold-gain.md).

## Design

A node serves a weighted mean of its current model and at most two frozen ones. A *slot* holds one frozen model, whose heads are refitted
when the samples change. For each task and subset of sensors, the weights w ≥ 0 with sum 1 minimise

    |Σ w[k] · residuals[k]|² + 5 · |w − prior|²

on held-out rows. The errors are scaled so that the least one equals the number of independent rows. The neighbours' rows count as at most 30
of the node's own. A weight under 0.1 becomes 0, and that model is then left out of the served one.

| a model is frozen | prior, where the current model has 1 | it leaves |
| --- | --- | --- |
| In its 6th and 12th round of training, if it has stepped weights | min(1, 2000 / evidence)² | After 10 rounds without weight, or once the labels have doubled |
| Before a lost fork, or a switch between `shared` and `local` | 1, and less before round 12 | After 10 rounds without weight |
| At a change of encoders | 1, and the current model has 0 | Once the new encoders are as good for 10 rounds on 100 pooled rows, also with each replaced sensor alone; at a promotion; at a rollback |

The first two kinds also leave once a fifth of the node's samples has been deleted or relabelled.

| module on the branch | job |
| --- | --- |
| `mixture/stacking.py` | The rule, as pure functions. |
| `mixture/pool.py` | Pools four half-precision values per comparison with the neighbours. |
| `mixture/selection.py`, `records.py` | The durable choice, its transition, and the checkpoint keys. |
| `mixture/comparison.py` | Residuals of several models, and the choice of `shared` or `local`. |
| `node/slots.py`, `frozen_model.py` | When a model is frozen, and the refit of its heads. |
| `node/replaced_logs.py` | Fetches the replaced encoder for a node that lost its disk in a rollout. |

`ModelState.members` replaces `blend` and the members inside `private`. A member has its own configuration, so one module mixes
encoders of different definitions, and a serving process needs only that value.

Decisions:

- **Statistics are pooled per slot, not as one matrix.** Neighbours hold different slots. With the weight v on a frozen model, the error changes by
  2 · slope · v + curvature · v². Those two are pooled. The correlation of two frozen models needs no labels, so it comes from the node's own rows.
- **A node keeps reporting a slot that has left,** with decaying rows. Otherwise a large node's evidence vanishes just when it is decisive.
- **Rollouts still end by themselves.** Stacking gives two equal encoders half of the weight each, forever.
- **The transfer of replaced logs stays.** Without it, a node that is wiped in a rollout to a worse encoder serves that encoder or nothing.
- **The backup of earlier models beside `identity_file` goes.** Its cost to a wiped small node is not measured.

## Measurements

All are simulations, of 0.4.0 and of the branch. No constant was tuned on these seeds.

| check | 0.4.0 | branch |
| --- | --- | --- |
| Fault seed 81018 | depends on the CPU | passes, on a CPU where 0.4.0's expected failure did not show either |
| Fault seed 90482 | fails | fails |
| `fault_seeds.py --first-seed 130000 --seed-count 96` | not run | 0 of 96 finished seeds fail |
| `long_faults.py --no-faults --first-seed 120000` | 1 of 40 fails (120021, by 9.5 points) | 0 of 8 finished seeds fail |
| Real cameras, seed 201, round 30 | 97.4 | 97.3 |
| Real lidar, the same | 52.5 | not run |
| `district`, the same | 85.9 | not run |
| Lines in `src` | | 615 fewer |

The scores are from `benchmarks.targets` with one seed, so they show no difference. No part of the design was measured by itself.

**A wrong guess.** Fault seed 90482 was taken for the loss of a fork. Its node is cut off from round 2, and the schedule has no drift. In round 31
the drift correction replaces its beam labels, and its score falls from 43.5 to 21.4. Every slot is refitted on the corrected labels, and the
held-out rows are corrected too, so no weight can notice. This belongs to the drift detection.

## Remaining steps

1. Rebase the branch. `node/checkpoint.py`, `core.py`, `saved_model.py` and `stored_logs.py` have changed since.
2. Migrate checkpoints, pins and saved models. With members of total weight m, a blend's earlier half gets (1 − m) / 2, and a rollout's retained
   model takes the current one's share. The stored choice may have more than two slots until its first trained round, so predictions can stay equal.
3. Remove a slot when its log retrains after another holder's deletion, but keep it until the log has relearned this node's labels.
4. Port the tests of `tests/node` that import the deleted modules, and rewrite the docs on the served model, earlier models and rollouts.
5. Check a bound beside promise 5: with m independent held-out rows, 95% of nodes end at most max(2, 20 / √(m + 5)) points below their best model.

## A withdrawn encoder stays withdrawn

Restoring the earlier definition after a finished rollout opened an ordinary rollout, so a canary with a more accurate encoder kept it. It also
announced that encoder as retained. Its neighbours had the canary's definition in a `fleet.earlier-*.toml`, fetched the encoder, and served it too.

Now a return to an earlier definition withdraws all later ones:

- A node remembers the encoders that any rollout has replaced, not only a promotion. It returns to them, whatever they score, once their logs have half of the
  withdrawn ones' evidence. Until then it serves the withdrawn encoders, but does not announce them.
- A definition that `fleet.earlier-*.toml` shows as withdrawn is never fetched. A later change to it is a new rollout, and is compared.
