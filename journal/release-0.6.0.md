# Release 0.6.0 beside 0.5.1

**With arriving labels, 0.6.0 reaches the target in 26 to 50 rounds, where 0.5.1 takes 45 to over 80. With an archive it is level.** Both releases miss the target on the lidars, where 0.6.0 can start more slowly.
A node of 0.6.0 takes less memory and writes less under a stream. It takes no less CPU, and its p99 at 1,000 requests a second is no lower.

## The design's targets

The 12,000 nodes are real processes, with one run for each seed. [The targets](targets.md) have each method.

| target | 0.5.1 | 0.6.0 | verdict |
| --- | --- | --- | --- |
| 90% of the gap at round 30: 12,000 nodes, 5M parameters, arriving labels | 25% | 92.1 and 88.8% | Met on one seed of two |
| The same with 0.1M | 65% | 84%, at 7450dad1 | Missed |
| 80% without label-rich nodes, or with unrepresentative ones | | 72 to 75%, in lockstep before the candidate | Missed |
| 15 rounds with an archive | 29 | 16, at 7450dad1 | Missed |
| `label-stream` in 30 rounds | 45 to over 80 | 50, 26 and 26 | Met on two seeds of three |
| `district` in no more rounds | 14, 13 and 11 | 10, 15 and 10 | Met in the mean |
| A heal at 12,000 nodes in 12 rounds with 0.1M, and 45 with 5M | 15; not run | 4, without training and before the candidate; 5 | Met in the scenarios |
| The majority keeps 90% of its steps meanwhile | About half | 93 and 84% | Missed when a sequencer is cut off |
| 1,000 labels of feedback a second on two cores | 52 to 88 | 999 to 1,000 | Met |
| 5,000 `advise_beams` a second | 640 to 1,420 | 5,000, at a p99 of 4.1 to 4.6 ms | Met on idle cores |
| 8 GB written a day at 10 labels a second | 63 to 73 | 9 to 14 | Missed |
| 1 GiB with frames; while fine-tuning ResNet-18 | 1.0 to 1.5 GiB; 1.4 to 2.7 | 642 to 974 MiB; 850 to 878 and 130 of libraries | Met, without a real cgroup |
| Held for a month | | 80 rounds at full size, and 38 minutes on one node | Not run |

[The known issues](../docs/known-issues.md) name each open loss and wrong answer.

## The release checks

| check | result |
| --- | --- |
| [The audits](release-0.6.0-audits.md) | 3 of 12 pass. They and two recorded loads lost no sample. |
| [The outside reproductions](reproductions-0.6.0.md) | 332 of 343 pass as they are. |
| The 491 cases that `make release-check` adds or trains in full, at e1ba047c | 478 pass, 11 fail as expected and one is skipped. [Fault seed 700534](bugs/few-labels-fall-below-best.md#fault-seed-700534) fails. |
| [The review of changed tests, and the newcomer's commands](test-review-0.6.0.md) | Some promises and tests are weaker. The installation, the tutorial and the demo work; the demo needs idle cores. |

## Method

139a2c3a, which is 0.5.1, and the release candidate 2078cd69 ran in turn, three times each, on a virtual AMD EPYC with 32 cores and no other job. The pairs had seeds 9711, 9712 and 9713, on which nothing was tuned.
Cells list those three. No run was repeated or left out.

Each run first timed the predictions, in three fleets on separate cores. It then ran the simulations on 16 cores, 100 real processes on 12, and two single nodes on two each.

```sh
python -m benchmarks.release_comparison runs/comparison scenarios/district.toml=20 label-stream.toml=80 \
  CAMERAS/scenario.toml=25 LIDARS/scenario.toml=25 SITES/scenario.toml=30 --seeds 9711 9712 9713 --baseline-python OLD/.venv/bin/python
sheafmesh cluster district.toml --seed SEED --output runs/district    # With round_count = 20, and without [expect].
python benchmarks/serving_targets.py --seed SEED --cases small --phase-seconds 10 --kill server trainer
python benchmarks/serving_targets.py --seed SEED --cases camera --phase-seconds 30
python benchmarks/serving_targets.py --seed SEED --cases large --phase-seconds 10 --rates 5000 10000 20000
python benchmarks/node_resources.py --seed SEED --labels-per-round 100 --rounds 24 --interval 24 --round-seconds 10
python benchmarks/node_resources.py --seed SEED --rounds 384 --interval 192 --round-seconds 0.7
```

`python -m benchmarks.datasets` writes the three datasets. `label-stream.toml` is not in this repository. It has 20 nodes in two areas, which start with 10 to 30 labels: 4 get 5 more a round, 8 get 1, and 8 get 0.2.

**The host had other tenants, and they disturbed 0.6.0 more.** These are the seconds for which the virtual cores waited, in runs of about 480 s. Only the first pair compares times fairly. Simulated points and rounds do not depend on that.

| release | 9711 | 9712 | 9713 |
| --- | --- | --- | --- |
| 0.5.1 | 18 | 10 | 578 |
| 0.6.0 | 16 | 1,554 | 375 |

## Learning, simulated

Both releases are judged against the references of 0.6.0. A dash is a run that misses the target until its last round. No run of either release has a violation.

| scenario, rounds | rounds to the target: 0.6.0 | 0.5.1 | best rival |
| --- | --- | --- | --- |
| `district`, 20 | 10, 15, 10 | 14, 13, 11 | -, -, - |
| `label-stream`, 80 | 50, 26, 26 | -, 80, 45 | -, -, - |
| Cameras, 25 | 7, 8, 6 | 6, 6, 6 | 20, 15, 20 |
| Lidars, 25 | -, -, - | -, -, - | -, -, - |

Rounds above 30, and all rounds of the rivals, are judged in steps of five.

| scenario | round | 0.6.0 | 0.5.1 | `local` | `central` |
| --- | --- | --- | --- | --- | --- |
| `district` | 10 | 82.7, 83.1, 82.5 | 81.3, 82.8, 81.5 | 62.0, 65.6, 62.1 | 85.0, 85.9, 84.3 |
| | 20 | 84.8, 84.9, 84.4 | 84.2, 84.9, 83.9 | 62.1, 65.8, 62.3 | 85.1, 86.1, 84.5 |
| `label-stream` | 10 | 60.0, 55.8, 53.6 | 61.2, 59.1, 56.3 | 55.4, 51.7, 50.9 | 72.6, 71.5, 67.7 |
| | 15 | 67.8, 67.9, 63.9 | 68.1, 68.3, 65.4 | 57.9, 53.9, 53.0 | 76.1, 74.1, 70.1 |
| | 20 | 73.9, 73.1, 69.6 | 72.2, 70.4, 68.6 | 60.3, 56.2, 55.1 | 79.6, 76.7, 72.6 |
| | 30 | 79.0, 78.0, 75.6 | 75.7, 74.6, 72.7 | 62.2, 59.1, 57.9 | 81.6, 79.1, 75.6 |
| | 80 | 84.9, 85.0, 82.6 | 84.1, 83.6, 82.0 | 69.0, 66.8, 67.6 | 85.8, 85.0, 82.8 |
| Cameras | 10 | 97.4, 97.5, 97.3 | 97.7, 96.5, 97.9 | 85.2, 84.0, 83.9 | 97.5, 97.3, 97.9 |
| | 25 | 98.0, 97.8, 97.8 | 97.4, 97.6, 98.5 | the same | the same |
| Lidars | 10 | 39.9, 49.5, 41.0 | 44.2, 48.0, 47.7 | 28.0, 27.5, 26.9 | 54.8, 55.8, 57.6 |
| | 25 | 50.3, 52.5, 51.2 | 50.6, 51.6, 51.4 | the same | the same |
| Four sites | 30 | 50.6, 50.6, 49.4 | 50.6, 50.0, 49.8 | 50.6, 50.2, 50.3 | 51.4, 51.9, 51.4 |

- `label-stream` closes 87, 95 and 100% of its gap at round 30, from 70, 78 and 84%. The first seed then stays near its target for 20 rounds.
- The lidars close 79 to 88% at round 25, and are still rising. Their `central` now has the mesh's optimizer too; the figures of 0.5.0 used a weaker one. We did not find why two seeds start slowly.
- The four sites have a gap under 2 points, so they have no meaningful target. Neither release gains anything there.

### The rivals

They ran once, on the same seeds at 96095822, shortly before the candidate. They keep [the constants that were tuned](rivals.md) for release 0.1.0 on `district`, and were not tuned again, so they may be understated.
They use the present trainer and add no privacy noise. The two on ideal links have no losses or outages, but also no [mixture](mixture.md).

| scenario | round | CHOCO-SGD, ideal links | PowerGossip, ideal links | the gossip engine |
| --- | --- | --- | --- | --- |
| `district` | 20 | 74.8, 76.7, 74.3 | 70.5, 73.2, 70.5 | 69.2, 72.7, 68.8 |
| `label-stream` | 30 | 71.0, 65.5, 63.8 | 64.2, 61.0, 59.3 | 61.8, 58.7, 55.2 |
| | 80 | 81.6, 78.9, 76.3 | 80.8, 78.5, 77.3 | 78.9, 75.7, 73.9 |
| Cameras | 25 | 96.7, 96.3, 96.9 | 93.8, 95.5, 95.3 | 95.2, 96.2, 95.1 |
| Lidars | 25 | 35.0, 32.4, 33.4 | 26.6, 24.9, 24.1 | 32.0, 31.3, 30.5 |
| Four sites | 30 | 50.7, 49.9, 50.0 | 50.1, 50.4, 51.0 | 51.9, 51.1, 50.1 |

In those runs, nodes of the gossip engine logged refusals of malformed fragments. We did not trace them.

## 100 real processes

`district` for 20 rounds of 10 s. Each release trained its own references, which differ by at most 0.3 points. No run has a violation.

| measurement | 0.6.0 | 0.5.1 |
| --- | --- | --- |
| Rounds to the target | 9, 18, 11 | 14, 13, 15 |
| Points at round 20 | 84.9, 84.5, 84.1 | 83.7, 84.9, 83.1 |
| CPU seconds per node and round | 0.40, 0.52, 0.46 | 0.38, 0.37, 0.41 |
| kB written per node and round | 741, 733, 680 | 786, 798, 809 |
| PSS of a node, MiB | 62, 62, 61 | 64, 64, 64 |
| The worst group's p99, ms | 22, 117, 59 | 22, 18, 91 |

## One real node

No answer was wrong, and each was checked.

| predictions | 0.6.0 | 0.5.1 |
| --- | --- | --- |
| 80 labels, 1,000 a second: p50 in ms | 0.40, 0.50, 0.54 | 0.43, 0.41, 0.38 |
| The same: p99 in ms | 1.3, 3.2, 2.5 | 1.1, 1.1, 1.5 |
| The same: CPU seconds in 10 s | 5.0, 6.0, 6.6 | 5.7, 4.6, 4.6 |
| The built-in CNN, 100 a second: p99 | 3.8, 4.6, 4.1 | 4.1, 3.4, 3.7 |
| The same: PSS in MiB | 322, 338, 324 | 422, 429, 444 |
| 2,000 labels, 5,000 a second: p99 | 2.5, 4.5, 2.3 | 1.7, 1.2, 1.3 |
| 10,000 a second: p99 | 4.8, 11, 591 | 844, 79, 36 |
| Answers a second, of 20,000 | 17,300, 14,400, 9,200 | 19,900, 13,400, 13,800 |
| Failed requests at 20,000 a second | 0, 0, 16,346 | none |
| The longest gap with a kill of the server or the trainer, s | 0.07, 0.07, 0.09 | 0.07, 0.07, 0.08 |
| Requests that failed at a kill of the server | 1, 0, 0 | 0, 2, 0 |

| training, with four sensors and one peer | 0.6.0 | 0.5.1 |
| --- | --- | --- |
| 100 labels a round of 10 s, rounds 1 to 24: CPU seconds a round | 3.4, 4.4, 4.5 | 3.5, 2.8, 3.1 |
| GB written a day at that rate | 25, 25, 24 | 35, 40, 31 |
| Peak PSS, MiB | 430, 454, 448 | 580, 569, 530 |
| No new labels, rounds 193 to 384: CPU seconds a round | 0.21, timed out, 0.21 | 0.15, 0.11, 0.12 |
| GB written a day | 0.52, timed out, 0.49 | 0.50, 0.60, 0.49 |
| Peak PSS, MiB | 452, timed out, 439 | 512, 502, 518 |

The run that timed out had 400 s for 384 rounds of 0.7 s, on the contended host. An idle node takes more CPU than before also in the undisturbed pair. We did not profile that.

## Earlier runs

These looked for regressions before the candidate, on seeds 9701 to 9703. Each cell has 0.6.0, and then 0.5.1.

| measurement | commit | result |
| --- | --- | --- |
| p99 at 1,000 a second, in turn | 5e7bb4cb | 1.3, 1.1, 1.2 ms; 1.2, 1.3, 0.9 |
| Cameras, rounds to the target | 5e7bb4cb | 8, 6, 5; 10, 7, 6 |
| Lidars, round 10 | 5e7bb4cb | 40.1, 45.1, 48.3; timed out, 45.5, 47.1 |
| `district`, round 20 | 099f1d33 | 84.6, 83.2, 84.6; 84.0, 83.3, 84.1 |
| `label-stream`, round 10 | 099f1d33 | 57.5, 51.9, 58.0; 59.5, 55.2, 59.9 |
| `label-stream`, round 30 | 099f1d33 | 78.7, 76.4, 78.0; 74.2, 71.1, 73.7 |
| 100 real processes, seed 9701: rounds; CPU seconds | 96095822 | 12 and 0.47; 13 and 0.43 |
| p99 at 1,000 and 5,000 a second, seed 9701 | 96095822 | 1.1 and 0.9 ms; 11 and 21, on a contended host |

The first attempt at `district` and `label-stream` had too short a timeout, and finished only one run.

## Not run

The ray-traced city, which [missed the target under 0.5.0](targets-0.5.0.md#releases-050-and-040-side-by-side), and fleets of 1,000 real processes.
