# One owner for the served model

## Problem

Five mechanisms decided what a node serves: private copies, a solo baseline that only reported, the previous model of a
rollout, pins in a file, and the log's delayed switch. Their precedence was written three times. They failed where they met:
a rollout skipped the catch-up of an old disk and deleted another sensor's copy, `evaluate` did not see an acknowledged
pin, and a node 21 points worse than alone kept serving the shared encoder. The baseline never ran in the simulator.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Where is a pin durable? | A file beside the database; a commit of its own; the next round's commit. | The next commit. A file is a second record, which `evaluate` missed. An extra commit needs an extra round number, which a later round must skip. The answer takes up to a round. |
| A pin behind another adapter | Apply the old adapter, the new one, or refuse. | Refuse. A new adapter may undo a changed origin (the new one is right) or correct the units (the old one is), and a pin refits nothing. RETAINED refits, so it takes the new one. |
| The margin of a comparison | Two separate margins; a paired jackknife. | Paired, plus one disagreeing row for each side, so that three rows never decide. With 12 groups it covered 90% of 200 trials at 100 rows, so it has 24. |
| Blend with LOCAL | Always; where inconclusive; never. | Never. Small nodes are always inconclusive, an even blend costs the synthetic district 7 points in lockstep, and it doubles a prediction's CPU. |
| How long a blend lasts | 10 rounds; also while RETAINED leads by a standard error. | The second. In the fault search, a blockage node with 500 labels lost 13 points for good to a branch that had trained on beams only. |
| LOCAL's steps | A falling rate on 20 updates, and 30 plain ones for the baseline; plain updates, 20 and one per 16 rows. | The second, for both uses. 30 updates left the baseline of 8,000 rows far behind a node that is really alone. |
| A wiped node in a rollout | Relay the old log; wait. | Wait. Relaying needs two logs per sensor in every node. A third kind of attestation says that the log is being replaced. |
| A node with only guests | Let every node without links wait; let the configuration say it. | `max_guest_links`, which `enroll` sets and the earlier release accepts. The first option delays every standalone start by a minute. |

The 10 rounds of a blend, the 16 rows, the range of the interval and the evidence fraction of 0.9 were not tuned.

## Wrong guesses

- That a wiped node may stop waiting at the reconvergence bound. For a small model the bound is under 14 rounds, and the new log is
  still untrained. It now also needs the evidence of the retained encoders.
- That a holder which serves the new encoder proves the rollout finished. It may have been promoted as a trial.
- That an untrained log is a node's worst case. With kernel heads on its own local steps, a node with 2,000 radar samples scores 54.8 on
  a log that never trains and 57.3 on LOCAL, so the test of that switch turns the kernel off.
- That LOCAL and the blend are independent. LOCAL beat the branch that had just won a fork, and ended the blend after one round.
  It is now ignored during a blend.
- That a fixed interval of 8 rounds is cheap. It took 10 to 12 ms per node and round in the district, where LOCAL never wins.
- That one owner would take less code. It removed 91 lines from the log, but `node/` grew by about 580: paired comparison, the
  validation file, durable requests, readiness in rollouts and the migration are all new.

## Measurements

All are simulated.

**A rollout on ten real cameras** that meets a partition, a wipe and two restores, at eb3fb42:
`python benchmarks/rollout_faults.py DATASET/scenario.toml --seed N`.

| seed | top-1 before | worst change of the ready nodes' mean | of one node | refused rounds: wiped, restored during, restored late |
| --- | --- | --- | --- | --- |
| 201 | 59.8 | -0.6 | -2.5 | 20, 13, 3 |
| 202 | 59.1 | -0.4 | -2.2 | 21, 13, 3 |
| 203 | 60.1 | -1.1 | -3.2 | 20, 13, 3 |

Only those three nodes switch. The other seven serve RETAINED to the end: consecutive frames leave them no independent row to
compare on, so they need a validation file or `promote`. Switching on label evidence alone would also accept a worse architecture.

**Cost.** In `district`, seed 1, the candidates take 0.1 ms per node and round until round 32, and then 5.5 of 78 ms. No node left SHARED
in 96 rounds, so the time to target is unchanged.

**Lost forks** at 6e35c24: `benchmarks/fork_cases.py --fault-rounds 100`, seeds 1 to 3. The worse group loses 1.7, 1.5 and 1.1 points in
`apart_from_genesis`, and 3.1, 1.4 and 1.8 in `poor_majority`.

**Small fleets** at 6e35c24: `python -m benchmarks.small_fleets --seeds 101 102 103`. Top-1 at round 60, alone and then in a ring of four.

| samples | 256 features | images | position |
| --- | --- | --- | --- |
| 5 | 27.2, 25.6 | 34.4, 34.3 | 44.3, 43.8 |
| 18 | 37.4, 38.5 | 69.4, 66.7 | 81.1, 80.1 |
| 30 | 41.5, 43.4 | 77.4, 78.0 | 86.0, 85.3 |
| 70 | 50.6, 58.6 | 88.4, 92.8 | 89.3, 89.3 |

## The ray-traced city's worst tenth

At 6e35c24 it was 4.1, 5.7 and 4.6 points below `local` on the tuning sites, seeds 1 to 3. Those nodes hold out 2 to 30 rows, on which no
choice between two models can find a loss of 5. We then tried blends offline, on the simulated nodes of round 30 with the head on the readings.
Cells are the mean and the worst tenth's harm.

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| `local` | 66.1 | 61.5 | 63.4 |
| `central` | 73.3, 4.9 | 70.3, 7.4 | 72.6, 3.0 |
| SHARED | 72.5, 3.8 | 69.3, 5.3 | 71.3, 3.4 |
| LOCAL after 20 updates | 63.0, 17.5 | 55.6, 27.2 | 61.7, 15.1 |
| 0.3 of LOCAL | 72.2, 3.2 | 69.2, 4.4 | 70.5, 2.9 |
| LOCAL, weighted on the held-out rows around 0.3 | 72.4, 2.6 | 69.1, 4.7 | 69.9, 4.2 |
| 0.5 of a copy that continues from SHARED for 8 updates | 72.6, 2.8 | 69.9, 5.0 | 71.0, 3.5 |

SHARED's harm is 4.2 on average, and `central`'s 5.1. `local` is the best of many checkpoints on validation samples, which no node has: the node's own
LOCAL is 2 to 6 points below it. A blend gains under one point of harm for twice the CPU, so none was built.

[Score drops in the fault schedules](fault-seed-drops.md) has the later changes to the blend, to rollouts and to LOCAL.
