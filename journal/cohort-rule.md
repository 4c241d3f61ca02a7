# Who contributes to a step, and how they train

**In lockstep, with 20 steps by round 30, the 12,000-node city closes 87 and 89% of the gap on two seeds that were not tuned on. The target is 90%.**
With 12 steps it closes 78 and 80%, so each step is worth about 1%. Only the first of those four figures includes the longer local steps.
[Steps that wait for a quorum](quorum-steps.md) has the protocol.

## What earlier models found

They had linear heads, and neither a network nor the sheaf. Figures are the share of the gap from `local` to `central` at round 30, with a step in every round.

- Who contributes matters most. 250 adjacent holders close 73%, and 1,300 close 78%. The 200 with most labels and budget close 87%, with longer local steps and another coding; 84% after 20 steps.
- 100 members do as well with label-rich nodes, and 2% worse without. 400 and 800 add at most 1%.
- One threshold for all tasks falls to 55% if the rich nodes have one task. Thresholds and weight factors for each task restore 81%.
- A deterministic threshold let up to 1,370 holders pass for 200. Age, area thresholds and weights divided by the probability gained nothing reliable.
- More steps, top-k codecs, whitening, pipelined sums and smaller initial weights gained little or lost.

## The rule in the product

`sync/cohort.py` departs from that model in four ways.

| change | reason |
| --- | --- |
| A value is rounded to a power of two. | The survey's histogram is then exact and mergeable, in under 70 bytes. A rule takes at most 14. |
| A holder with several tasks counts for one, by a hash of its id. | The tasks' expected counts then add, and no sum carries a weight for each task. |
| The weight factors act only as far as the cohort excludes holders. | A fleet of under 200 holders trains exactly as before. |
| A value counts as at most four times the least of the last three reports, and holders that jumped share 400 members. | An ingest on all nodes would otherwise let all pass until the next survey. |

A log's first entry has no survey. A small probability that grows would slow every small fleet, so the probability falls with the distance instead.
Wrong guess: that the farthest surveyed holder gives a radius within which the survey is complete. With the real protocol, 3,000 of 4,600 holders passed. Each holder now uses its distance until its own report has counted.

At 12,000 nodes and with surveys two entries old, a log has 200 to 256 members from its third step on. The expected weight is too low while labels arrive:
in a quarter of the city, the real one was two to three times as large in steps 3 to 8, and 1.3 times at the end.

## Lockstep with the product's code

    python -m benchmarks.city_lockstep scenarios/city-12000-streams.toml --seed 2 --step-count 20 --rounds 30

A run takes eight minutes on one core. It loses 20% of the sums, has entries of 800 bytes, and scores 120 nodes. It omits the input normalisation, the neighbours' sections,
the scored nodes' own steps and the serving delay. The references are the earlier models' runs of the product's `local` and `central`, on the same nodes:
56.0 and 86.3 for seed 1, 55.1 and 85.8 for seed 2, and 57.1 and 87.8 for seed 3. Equal runs differ by about 0.3 points, which is 1%.

| points (share of the gap) at round 30 | seed 1, tuned on | seed 2 | seed 3 |
| --- | --- | --- | --- |
| the cohort, 20 steps | 82.0 (86%) | 79.9 (81%) | 82.9 (84%) |
| and [the encoder section](encoder-section.md) | 84.0 (92%) | 81.3 (85%) | 84.4 (89%) |
| and longer local steps | 84.2 (93%) | 81.8 (87%) | not run |
| the encoder section, with only 12 steps | | 79.1 (78%) | 81.8 (80%) |

The first figure predates the rule that a position needs 64 readings. That rule changed seed 1 by 0.6 points at round 20, and by nothing at round 30.
No group's share was computed, since these runs have no references by group. On seed 2 the worst area scored 75.5, where `local` has about 53.

Two other cities, on seed 2, against the earlier model's references (55.9, and 84.8 or 85.3). In both, few or no beam nodes have the 64 readings that position's encoder needs.

| city | encoder section | and longer steps |
| --- | --- | --- |
| no label-rich nodes | 75.0 (66%) | 77.6 (75%) |
| label-rich nodes in the north, with blockage only | 75.5 (67%) | not run |

## Longer local steps and coding

The earlier model recommended a step norm of 1.3, a momentum of 0.85, a ridge of 0.5, and 1.5 bits a value. Points at the last scored round, on seed 1 unless stated; top-1 for the recordings.

| fleet | usual steps | all three constants | the norm alone |
| --- | --- | --- | --- |
| `label-stream`, round 30 | 78.9 | 76.9 | |
| `district`, round 14 | 83.2 | 82.6 | |
| real camera, with its CNN | 58.9 | 56.5 | |
| ray-traced lidar, with its CNN | 50.4 | 48.2 | |
| `deepsense-sites` | 50.3 | 49.9 | |
| `city-12000-streams` | 83.9, 84.0 | 84.5 | 84.2 |
| that without label-rich nodes, seed 2 | 75.0 | 77.8 | 77.6 |

So the model's gains on real data, which it measured with MLPs, do not hold. Longer steps overfit a node's rows, and only a large mean cancels that.
**The norm alone was taken, for plain MLPs in a full cohort.** It was nearly rejected, because the stream city hardly shows its gain. A CNN in a full cohort was not measured.

Each of these changes a quarter of the city (50 members, seed 1, 82.35 points) by itself:

| change | points |
| --- | --- |
| 1.5 bits a value | 82.1 |
| twice the local steps | 82.0 |
| the CNNs' preconditioner for the MLP | 82.2 |
| blockage targets times 1.5 | 81.8 |
| the lost 20% arrive one entry late | 82.35 |
| 40% lost, and sums of at most 1.25 times an entry's bytes | 81.4 |

The input basis of the earlier model was not built. It needs the readings' principal components, which would have to be agreed on and protected, and it does not apply to a CNN.

## 5M parameters

The quarter city again, with the encoder section and the usual steps. At 0.1M it scores 81.7 to 82.1.

| entry | points |
| --- | --- |
| 4,900 bytes | 82.05 |
| 2,000 bytes | 77.7 |
| 4,900 bytes, and an outer step of 0.8 for 0.58 | 81.7 |

One rank of a layer of 1,006 units is costly, so **5M is limited by the entry's size**. Smaller entries must not be traded for shorter steps.

## Privacy

`benchmarks.reading_privacy.review`, 60 rounds, one seed a cell. The limit on the gain is 0.1. All have the encoder section's loss, at a weight of 0.5 except in the last row.

| updates | readings | iterations | gain |
| --- | --- | --- | --- |
| 8% of the budget each | radar, 50 / 100 | 1,500 / 3,500 | 0.058 / 0.092 |
| | camera, 100, seeds 101 / 102 | 3,500 | 0.070 / 0.070 |
| | camera, 100, seed 102; without the section's loss | 1,500 | 0.094; 0.089 |
| 60% each (`--spending-fraction 0.6`) | radar, 50 / 100; camera, 50 | 1,500 | 0.064 / 0.043; 0.051 |
| | a stream from 20 readings: radar; camera | 0 | 0.026; 0.029 |
| longer steps, and a loss weight of 0.2 | radar, 100; camera, 100; radar, 50 at 60% | 1,200 | 0.076; 0.077; 0.071 |

The membership test stays between 0.77 and 0.93. Lidar, position and the unusual situations were not rerun. What being a member reveals was not attacked; it depends only on the label count and the budget.

## Next

[Folding](folding.md) continues this entry. It has the later results at 5M, the cause of blockage's deficit, and what remains open.
