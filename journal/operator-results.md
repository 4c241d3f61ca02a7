# Results in the operator's units, and the gain from the mesh

## Problem

On a pilot with real cameras, `mesh_gain` stayed null on 7 of 8 nodes. It came from the idle `local` model, which trained once in up to 32 rounds, needed a held-out score,
and never ran on a costly encoder. No node reported dB, beams or coverage. The reported gain must agree with that of a second, unlinked fleet, within its stated margin.

## The baseline

Nodes of `label-stream` at round 60, seed 1, on test samples. *Alone* is the real node without links, which takes 0.07 to 0.43 CPU seconds a round.

| rows | alone | initial encoders | 10 updates | 20 | 40 |
| --- | --- | --- | --- | --- | --- |
| 336 | 85.3 | 75.7 | 85.1 | 85.7 | 86.0 |
| 305 | 79.7 | 68.3 | 77.6 | 78.5 | 78.9 |
| 93 | 55.6 | 52.2 | 55.8 | 54.7 | 56.1 |
| 82 | 68.0 | 47.9 | 67.0 | 66.7 | 67.9 |
| 78 | 69.0 | 59.2 | 66.2 | 68.5 | 67.5 |
| 30 | 38.0 | 29.1 | 40.4 | 41.2 | 40.8 |
| 26 | 48.4 | 37.0 | 51.1 | 51.5 | 51.6 |
| 25 | 58.8 | 47.9 | 58.6 | 59.9 | 59.1 |

Heads on the initial encoders are the cheapest baseline, and overstate the gain by 10.7 points. Twenty updates are within 0.5 points on average, for the CPU of 4 to 6 rounds.
So the baseline takes 16 updates, and then one with each fit. It shares the trainer's buffer and prepared inputs, and keeps only its weights between fits.

## Which rows compare the two

| option | verdict |
| --- | --- |
| Held-out rows | A tenth of few samples, and none on real drives whose features stay correlated. It remains the fallback of `mesh_gain`. |
| The live score against an older baseline | Not built. On a real drive, a model that is 8 frames old lost up to 52 points against a fresh one. |
| Both models from the same round, on later rows | Chosen. |

The first version refitted once in 8 rounds. With one frame a round, both models were then stale, and their difference was not that of two fresh fleets.
Replaying stored predictions separated the causes (RMS error of a node's gain, seed 1):

| recording | rows | from staleness | from the baseline's own training run |
| --- | --- | --- | --- |
| Positions, 12 frames a round | about 1,200 | 0.3 | 0.8 |
| Positions, 1 and 6 a round | 110 and 620 | 7.3 | 8.0 |
| Camera, 0.9 a round | 90 | 18.6 | 11.4 |

So a node now waits one round for each 50 rows, up to 16. On the camera that took the RMS error from 21 to 14 points, and the nodes within their margin from 4 to 8 of 10.
On the positions it changed nothing (7.5). The second column is chance: a small node in its first drive depends on its seed, and a real one serves its log late.

## Agreement with an unlinked fleet

`python -m benchmarks.mesh_gain SCENARIO`, simulated. The real scenarios give 12 nodes consecutive frames of DeepSense scenarios 1, 2, 3 and 8 (positions, with powers)
or 1, 3, 4 and 5 (boxes, with indices), or 10 nodes the camera of scenario 5, for 100 rounds. The margins are as each run stated them. `BASELINE_ERRORS` was 4 points a node and 1 a fleet on seed 1, and 6 and 2 afterwards.

| fleet | seed | true gain, points | reported | true, dB | reported | nodes within their margin |
| --- | --- | --- | --- | --- | --- | --- |
| `label-stream`, 20 synthetic nodes; fits once in 8 rounds | 1 | 20.8 | 21.2 ± 5.0 | 2.36 | 2.29 ± 0.76 | 20 of 20 |
| Positions | 1 | 8.3 | 4.2 ± 4.1 | 0.34 | 0.19 ± 0.18 | 11 of 12 |
| Boxes | 1 | 3.0 | 0.9 ± 3.7 | | | 11 of 12 |
| Camera | 1 | 10.9 | 11.5 ± 6.7 | 0.42 | 0.54 ± 0.36 | 8 of 10 |
| Positions | 2 | 9.2 | **1.7 ± 4.3** | 0.36 | 0.17 ± 0.20 | 8 of 12 |
| Boxes | 2 | 3.8 | **-0.3 ± 3.7** | | | 9 of 12 |
| Camera | 2 | 8.0 | 4.8 ± 6.4 | 0.26 | 0.28 ± 0.28 | 8 of 10 |
| `label-stream`, 90 rounds; 16 of its nodes had a gain | 2 | 14.6 | 16.8 ± 5.8 | 1.24 | 1.61 ± 0.91 | 15 of 16 |
| Two fleets of three real processes, on scenario 2 | | -2.0 | 2.7 ± 7.3 | -0.04 | 0.08 ± 0.27 | 3 of 3 |

The two in bold miss. On slow streams of real drives, the baseline is better than the real node without links, so the gain is understated: by 3.4 points in a replay of seed 1.
Serving its encoders 12 rounds late, as a log does, changed nothing (3.5), and keeping its trainer between fits made it better still (5.6). So the cause is in what a real node adds, perhaps its mixture, and is not diagnosed.
The fleet's allowance is now 4 points and 0.15 dB. That was chosen after these runs; it would cover the boxes, but not the positions of seed 2 (± 5.5).

## The comparison on equal rows

**The understated gain was an error of the benchmark.** In an unlinked fleet, the baseline and the node agreed (73.0 and 71.6 points on the positions). In the linked one, the same baseline on the same rows was 8 points better than the unlinked node.
The simulator delivers samples at the instant at which a round starts. A linked node's job waits for entries, and always had them. The job of some unlinked nodes started first, so they were a round behind,
which costs many points on a first drive at one frame a round. That counted as the mesh's gain. The benchmark now delivers samples late in a round, and the positions' true gain on seed 2 is 1.7 points, not 6.6.
The table above has that error, so the real gain on those streams is also smaller than it says.

These runs use the `streams.toml` of `benchmarks.datasets`, for 100 rounds, and `label-stream` for 90. The estimator did not change. The margins have the allowance of 4 points and 0.15 dB.

| fleet | seed | true gain, points | reported | true, dB | reported | nodes within their margin |
| --- | --- | --- | --- | --- | --- | --- |
| Positions | 2 | 1.7 | 0.3 ± 5.4 | 0.10 | 0.07 ± 0.24 | 12 of 12 |
| | 3 | 2.1 | 6.2 ± 5.9 | 0.07 | 0.24 ± 0.26 | 12 of 12 |
| | 4 | 5.0 | 7.6 ± 6.0 | 0.20 | 0.36 ± 0.23 | 12 of 12 |
| | 5 | 2.9 | 5.9 ± 5.7 | 0.09 | 0.21 ± 0.24 | 12 of 12 |
| | 6 | 1.2 | 1.8 ± 5.6 | 0.08 | 0.09 ± 0.22 | 12 of 12 |
| Boxes | 2 | 0.6 | 1.4 ± 5.5 | | | 12 of 12 |
| | 3 | 0.6 | 1.4 ± 5.4 | | | 12 of 12 |
| | 4 | 1.1 | 1.8 ± 5.8 | | | 12 of 12 |
| Camera | 3 | 10.2 | 15.7 ± 7.6 | 0.43 | 0.68 ± 0.30 | 8 of 10 |
| | 4 | 3.1 | 6.1 ± 6.9 | 0.24 | 0.41 ± 0.35 | 10 of 10 |
| `label-stream`; 15 nodes had a gain | 3 | 14.1 | 20.8 ± 8.4 | 1.57 | 1.45 ± 0.79 | 15 of 15 |

All agree, but ten of the eleven are too high, by 2.4 points on average over all. On seed 3, the baseline trailed the unlinked node by 1.6 points on the positions and 5.2 on the camera, on the rows right after its fits.
Fitting it in every round up to 150 rows took the positions only from 6.2 to 5.2, and was not kept. A large fleet's margin is little more than the allowance, and the camera's mean error exceeds it.
So the allowance is now 5 points and 0.2 dB. A later run of the positions, on the fresh seed 7 at 23767cc1, reported 8.1 ± 6.5 points for a true 4.4, and 0.30 ± 0.26 dB for 0.17.

## A large fleet

Beside a full cohort on a busy machine, every baseline took one update in eight rounds, and none of 30 nodes had a gain in round 95. The fleet's gain needs only a sample of its nodes.
An eighth of them now take their first updates at a time, at full speed, which is the same mean load. The baseline no longer asks whether the machine is busy.
With 30 real processes on two cores, 20,000 parameters and a cohort of 8, two nodes had a gain in round 67 and ten in round 92, and no poll showed a late round (seed 8101). No larger fleet was run with it.

## Cost

On six simulated nodes with 0.02M parameters and 2 to 3 labels a round, a round took 0.45 CPU seconds. The results took 0.001 of that until round 32, 0.15 during the baseline's first 16 rounds,
and 0.045 to 0.055 afterwards, of which the comparison was 0.015. That was before fits became rarer beyond 400 rows and a pair was limited to 64 rows. Nothing is written.
A tenth is more than intended for small nodes with many labels. It falls as their rows grow, and is zero without new labels.

## A backbone

One update of ResNet-18 takes about 26 s, so its baseline keeps the pretrained weights, and embeds each row once in a tenth of the rounds. In the pilot, frozen and fine-tuned differed by 1.3 points.
On a real lone node with random weights, one core and a frame every 4 s, the baseline was ready after 56 rounds. Its first gain was -65 ± 23 points, where the truth is 0:
the served heads came from a fit of several rounds, and the baseline had seen the frames since. A pair now has the rows of that fit's first round. A second run gave +2.0 ± 7.7 points and +0.13 ± 0.49 dB.
No linked fleet with a backbone was compared with an unlinked one, and the baseline's memory was not separated from the node's 1.0 to 1.3 GiB.

## The summary

The figures of groups and areas do not fit in one datagram, so a part has up to five, with selective acknowledgements. `benchmarks/control_plane.py` on `city-12000` gives every node all 13 figures.

| version | seed | bytes a wave | mean share of the budget, % | largest, % | nodes when first shown |
| --- | --- | --- | --- | --- | --- |
| Before, every 5 rounds | 11 | 1,680 | 1.05 | 10 | 9,121 to 11,779 |
| With results and 256 states, every 6.9 rounds | 21 | 2,415 | 1.12 | 21 | 11,379 to 11,680 |
| The same, with a node's parts spaced at 3,000 bytes a round | 21 | 2,363 | 1.09 | 13 | 6,429 to 9,795; not kept |
| 64 states beyond 256 nodes | 21, 22, 23 | 2,248 to 2,358 | 1.04 to 1.09 | 15 to 28 | 11,547 to 11,937 |
| Late parts omit displaced nodes, every 7.5 rounds | 23, 24, 25 | about 2,260 | 0.94 to 0.95 | 7 to 17 | Median 11,699 in 11 waves |

Three of those 11 waves were short: 7,492, and on seed 24 one of a root whose links were down, and then one of 397 that took that as its bar. A total of one node is now no bar.
The root now waits for 98% of the largest of its last three totals, so one short wave no longer shortens the next. Headers are 78 bytes of each of a wave's 17 datagrams, so the interval had to give.

## Wrong guesses

- That `is_late` says whether a job has time. It also holds while a step waits for the job, which in a small fleet is always, so no baseline finished on real processes.
- That `is_user_code_slow` excludes only odd encoders. It excluded every backbone.
- That the beams in the feedback are those that the radio measured. It reports only its sweeps. The figure is now each served set plus the further beams of any feedback.

## Open

- The gain is about 2 points too high. A baseline that kept its trainer and took every round's update would be the lone node itself, at twice a node's training time.
- The share of the budget is within 1% on average, but not on the few nodes at the bridges, and a constantly watched summary gets up to 15 rounds old. A standing tree that sends changes would fix both.
- The gain in `beam_set_size` is noisy on nodes with under 100 compared rows, since the calibration's state persists for longer than a jackknife group.
- A node without new labels has no baseline, and a radio that never sweeps all beams gives no gain. Held-out rows could cover the first case.
- Results start anew with each restart or reload. Only the history keeps them.
- A stuck sensor is found only from labelled rows.
