# Following a site that changes

Since 0.6.0, [declarations and local experts](site-changes.md) replace the inferred corrections of this entry.

Since 0.5.0, [a change-point filter](drift-filter.md) replaces the residual head that is described here.

## Problem

In `scenarios/drift.toml` the sites move halfway to new ones at round 100, and old samples keep their labels. A roadside
node then gets three labels in 60 rounds, and a rooftop none. With all rows kept, seed 0 fell from 86 to 43. The first
remedy, fitting the beam head on the newest rows alone, reached 56 and 59 (seeds 0 and 1), and left the worst tenth of
the nodes 6 to 10 points below `local`.

## Decision

Old labels are corrected, not dropped: a shift along the beam axis (`model/rotation.py`), then a residual head
(`model/residual.py`). Neighbours' reports lower the evidence that a shift needs, and the encoders do not train on the
newest arrivals (`model/drift.py`). Because the correction is a relabelling, the heads, the sheaf and the encoders'
objective did not change.

This entry measures the first estimator of the shift, which used thresholds. [drift-posterior.md](drift-posterior.md)
replaces it with a posterior; the displacement, the residual head and the guards for correlated rows stayed.

## What is attainable

Unless stated, figures are points on seeds 0 to 3 with fixed central encoders and no sheaf, as in
`benchmarks/drift_heads.py`. *Base* is the scenario at round 170; *fast* has fraction 1 and 2 labels a round; *ramp* has
fraction 1 over 61 rounds and 0.5 labels a round.

| | no drift | base | fast | ramp |
| --- | --- | --- | --- | --- |
| beam, all rows | 87.7 | 33.7 | 49.2 | 24.8 |
| beam, newest rows if significantly better (the first remedy) | 87.7 | 39.1 | 85.7 | 66.1 |
| beam, exactly the rows since the drift began | | 30.3 | 85.3 | 49.6 |
| beam, old scenes labelled at the new site | 87.7 | 87.7 | 91.3 | 89.8 |
| the same with the old obstacle, on nodes that have a new label | 87.7 | 78.3 | 83.2 | 79.8 |
| **beam, as built, with a report** | 87.3 (87.7 without) | **73.6** | **84.4** | **74.1** |
| blockage, all rows | 84.4 | 70.0 | 75.4 | 70.3 |
| blockage, old scenes labelled at the new site | 84.4 | 81.9 | 85.2 | 83.7 |
| the same with the old obstacle | 84.4 | 70.7 | 76.1 | 71.0 |
| **blockage, as built** | 84.4 | **70.0** | **82.4** | **73.4** |

Blockage loses nearly everything to the obstacle, which decides about one label in 15. So 87 cannot come back with three
labels, for `central` either; about 75 can. With many labels the first remedy was 1.3 points better on beams.

## Why the worst tenth was below `local`

It was neither a bug nor the sheaf. After a turn by two beams or more, an accurate stale head is always wrong (0 to 10
points), while a noisy one is sometimes right (15 to 35), and `local` is also the best of ten checkpoints on validation
samples from the *new* site. The worst tenth were beam nodes that had not adapted. The only cure is to adapt nearly
all of them, and sooner than `local`.

## Estimating the shift

| evidence for a shift | no drift | base |
| --- | --- | --- |
| lower leave-one-out error of all rows after warping the old labels | 74.0 | 60.7 |
| displacement of the best beam from the other segment's prediction, t-distributed | 87.1 | 63.8 |
| **displacement by cross-correlation of saturated powers, scaled by the mismatch** | 87.1 | 71.0 |

- The first was a wrong guess: a warp that squeezes the labels lowers any error, so it fired everywhere.
- The outliers of the second are blocked scenes, where the reflection wins, 2 to 5 beams away. Both paths are in every
  label, so saturating the powers cut the 99.5th percentile of the displacement from 4.2 beams to 2.3.
- A floor on the scale improved both sides. From 0.003 to 0.014 of the axis, the largest evidence among 5,360 unchanged
  histories fell from 12.5 to 4.2, and the share of drifted nodes above that largest value rose from 40% to 53%.
- A prior of 0.1 instead of 0.3 on the linear and quadratic terms gained 1.4 (base). Further steps at the lower threshold
  gained 5 (ramp). Locating the change point exactly gained 0.6 (fast). The residual head gained 3.4 (fast).
- No gain: averaging over change points (+0.4, at several times the cost), weighting recent rows (0; -2 on the ramp), a
  denser grid of change points, a wider prior on the shift, and telling the residual head the rotation's change point.
- With three codebooks and fraction 1, the true beam order would gain 6 points on the nodes with a permuted codebook.

## False alarms, and why nodes report

One false alarm costs a node 50 points and can fail `district`'s limit on harm, where 300 labels arrive after the
deadline. A safe threshold misses most nodes with one or two labels.

| threshold | no drift | base |
| --- | --- | --- |
| 6.5, a node alone | 87.7 | 61.1 |
| 3 / 2 / 1 / 0 for change points before a report (an earlier version) | 87.3 / 87.0 / 85.5 / 83.8 | 71.0 / 73.0 / 74.7 / 75.1 |
| **1.7 for those** | 87.3 | 73.6 |

The left column is the price for an unchanged node next to changed ones. Taking the neighbours' shift itself was rejected
without a trial: it is the only way to help a node with no new label, but would cost an unchanged one 80 points.

On DeepSense 6G scenario 8 the first version fired on 9 of 214 nodes, and took one from 44 to 4: whole drives are
displaced by up to 20 beams, probably by position bias. Discounting correlated rows twice, calibrating on the 85th
percentile and a floor on the density left no rotation on any node of the four scenarios, and cost nothing on base. On
untrained encoders the evidence reached 5.9, until heads that cannot locate a beam were discounted.

Three bugs showed only in whole fleets:

- Twenty candidates with no evidence sum to 3, which passed the lower threshold, so one false report shifted every
  DeepSense node. Now the most probable shift must not be 0, and correlated segments must amount to 16 rows.
- The evidence of 64 sampled rows was scaled up to thousands, noise included. Rooftops found rotations on untrained
  encoders, and `district` (seed 1) was 3 points lower at round 10. Without the scaling, and with the first estimate at
  round 8, its curve is within 0.2 points of that with no correction at all.
- A residual head on three to five surprising blockage labels cost single nodes up to 34 points, for a mean of 0. This
  was noticed on seed 101, and then confirmed and fixed on seeds 0 to 3: with at least 16 rows the worst loss is 3.

## The whole mesh

`python benchmarks/targets.py DIR drift`. Scores are at round 200; harm is the worst of the unexcused rounds, and the limit
is 1. The references got each version's correction too, and `local` rose from about 40 to 53.

| version | seeds | mesh | harm |
| --- | --- | --- | --- |
| the newest rows alone | 0, 1 | 55.8, 58.8 | 7.5, 9.8 |
| shift, residual head and reports | 0, 2, 3 | 75.3, 73.3, 75.2 | under 1, 1.2, 2.0 |
| and the last 8 arrivals held out, and reports from evidence 4 instead of 6.5 | 0, 2, 3 | 75.8, 74.3, 76.1 | all under 1 |
| the same, with the first two bugs above fixed | 101, 102, 103 | 73.7, 76.0, 73.1 | 3.8, 3.3, under 1 |
| **and the third** | 101, 102, 103 | **73.9, 75.8, 73.0** | **1.7, 3.8, under 1** |

In the second row, the worst nodes had two or three labels displaced by one or two beams. `central` found those shifts
and the mesh did not, most likely because its encoders had trained on the rows. The third row's two changes were not
measured apart.

The references used to be interpolated from the drift's end to the last round, which understated `central` at round 170
by 9 points. They are now trained at that round too.

## False alarms of the residual head on a large model

`large-model` stayed at its target only from rounds 115, 20 and 155 at commit 38a8c08. On seed 101's saved encoders,
allowing a residual head on fewer than 16 rows takes one blockage node from 83.5 to 55-58 in rounds 94 to 104. That is
the third bug above, whose fix came after that measurement. With it, no node of that run corrects a label in the first
130 rounds, and at commit bc670ea seeds 101 and 103 stay at the target from rounds 40 and 30.

## Cost

With thresholds, one estimate took 11 to 20 ms for up to 500 rows, and 50 ms for 3,000 or after a rotation with many
labels, on a loaded machine, plus a forward pass. So it is reused for 8 to 32 rounds: by calculation about 1 ms a round in
`district`, like the first remedy, and 6 ms or more when labels arrive every round.

## Real drives, and what stays on by default

`python -m benchmarks.task_study.drift` feeds a lone node its drives in recorded order, 300 rows or all, over 48 rounds,
and compares it every 8 rounds with a twin that has no correction. The sites did not change, so any effect is harm.

| task | seeds | mean | worst | best |
| --- | --- | --- | --- | --- |
| beam, top-1, position in scenarios 1, 2, 3 and 8, and camera in 5 | 101 to 103 | 0.0 | 0.0 | 0.0 |
| blockage, F1, scenario 17 | 1, 2 | -0.4 | -4.1 | +2.8 |
| the same | 101 to 103 | -0.5 | -10.5 | +3.1 |

The beam correction stays on. The blockage correction is now opt-in, which gives up its 7 points after a moved obstacle
with 2 labels a round, and its 3 points on the ramp. With fewer labels it gained nothing.

Two false alarms showed elsewhere:

- **Held-out rows.** The encoders fit the rows of a [held-out block](honest-scores.md) worse than the rest. With a block
  at the end of the history, the residual head took that for a change: in `long_faults.py --no-faults` it cost a blockage
  node 17 points (seed 27) and moved 17% of a node's best beams (seed 51). Those rows are no longer evidence for it.
- **The echo of a report.** The discount of 0.2 was right for three or more neighbours. With one, 0.41 of a node's own
  report returns, and one displaced label confirmed itself on 5 of 9 seeds beside an unchanged neighbour. The test had
  used one seed, on which it did not. With the discount of a clique of the node's degree it is 0 of 9, and the scores
  beside a turned neighbour are the same.

## Evidence for a rotation

The node checks an estimated rotation on the labels after it. It fits a head on the older labels, with and without the
shift, and compares the power that the two heads' picks would have received.

| case | least z-score of the gain | least labels after the turn |
| --- | --- | --- |
| Up to 32 labels that arrived after the node's first model | not checked | 1 |
| A turn among the initial samples, or more labels | 1.5 | 6 |
| An unconfirmed beam order | 2.4 | 6 |

The order is confirmed if the three strongest beams are adjacent in most labels. Beam indices never confirm it.
The node stores with its model which samples are initial and which are recent, so a restart keeps both.

## Figures with linear heads

```sh
python benchmarks/drift_heads.py
python -m benchmarks.task_study.drift DIRECTORY --round-count 48
```

The first gives the beam score of 100 simulated nodes on seeds 101 to 103, with fixed central encoders, 60 rounds after
the drift unless stated. `alone` has no report, and in `reported` every node has one, even where nothing changed.
`oracle` knows the new geometry of each node that has a new label.

| case | uncorrected | alone | reported | oracle |
| --- | --- | --- | --- | --- |
| no drift, 0.05 labels a round | 88.5 | 88.5 | 88.4 | 88.5 |
| fraction 0.2, 0.1 labels a round | 68.1 | 76.0 | 84.6 | 86.2 |
| fraction 0.5, 0.05 labels a round | 27.4 | 56.6 | 72.3 | 76.2 |
| fraction 1, 0.05 labels a round, 3 codebooks | 13.2 | 51.7 | 63.4 | 71.4 |
| fraction 1, 2 labels a round | 41.9 | 82.2 | 82.2 | 81.2 |
| fraction 1 over 61 rounds, 0.5 labels a round, 20 rounds later | 18.0 | 73.8 | 73.9 | 77.0 |

The second feeds the DeepSense 6G drives of unchanged sites to a node in recorded order, on the same seeds. The beam
correction changes no score there. The blockage correction costs 0.5 points of F1 on average, and 10 at worst.

## Edits of the samples

A deletion or a relabelling reloads the buffer, and all rows get new numbers. The correction was indexed by number, so it
vanished until the next scheduled estimate, up to 8 rounds later: one deleted old sample took a node from 79 points to 1.
Carrying the corrected labels over would keep a correction that rests on the deleted labels. So the estimate is now due in
the round of the edit, and reports and arrival rounds follow the remaining rows by their digests. With 8 deletions, the
lowest of 32 probes was 80.2, against 81.2 before them. That round's local steps see uncorrected labels, as after a restart.
