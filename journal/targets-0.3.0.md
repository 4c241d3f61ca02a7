# Targets of release 0.3.0

Three values are seeds 201 to 203 at 4b0eef4, simulated, unless stated. Three later commits change behaviour, and few figures include them:
2ffe2fc and ff3453b in the drift correction, and ef3f630 in the entry size under overload. "Damped" marks a repeat with the latter's rule.
`T SCENARIO N` stands for `python -m benchmarks.targets runs/t SCENARIO --round-count N --workers 8`.

The *released target* is that of cba8f12 on the same seed: 65.50, 67.11 and 64.61 on the tuning sites, and 63.27, 63.56 and 67.74 on the
holdout sites. On the holdout sites of a second city (`benchmarks.raytraced_city --seed 31`) it is 63.38, 63.54 and 65.09. Pass it to
`sheafmesh simulate --target-score`. cba8f12 reached none of the nine.

**The references moved with the local optimizer, which they share.** Since 8f64502, `central` fell by 0.4 to 0.8 on the synthetic city, which
lowers those targets; "earlier target" is that of 8f64502. On the ray-traced city `central` rose by 0.9 to 2.9, and `local` fell by 0.6 to 2.6, which
flatters the worst tenth.

## Learning

| target | cba8f12 | measured | command | verdict, and the bottleneck |
| --- | --- | --- | --- | --- |
| Ray-traced city, released target in 8 rounds | never | tuning 4, 5, 5; holdout 5, 3, 4; second city 4, 4, 5 | `T tuning.toml 30`, `T holdout.toml 30` | Met. |
| The same, target in 30 | never | tuning 20, 21, never (80%); holdout 11, 7, never (89%); second city 15, 11, 15 | the same | Met on 7 of 9, none with a violation. Whole matrices and no privacy gain at most 0.6, so the heads are the limit ([shared encoder](shared-encoder.md)). |
| Its worst tenth at most 1 below `local`, or as far as `central`'s | 2 to 27 | tuning 2.6, 1.6, 3.8 (`central` 2.1, 1.6, 2.1); holdout 0.6, 1.1, 6.2 (0.7, 4.5, 4.4); second city 0.0, 1.5, 0.0 (0.2, 0.8, 3.7) | the same | Met on 4 of 9, and tied on one. A blend with LOCAL gained under a point at twice the CPU ([selection](selection.md)). |
| Cameras, top-1 59 at round 20 | 57.2 | 58.1, 58.6, 58.2; on real processes at b88a4b2, 58.8, 59.5, 59.0 | `T deepsense5-camera/scenario.toml 25` | Borderline on real processes, with a mean of 59.1. Missed in simulation, where it was 59.2 to 59.8 at 8f64502. The linear head alone scores about a point more ([memorised rows](memorised-rows.md)). |
| Lidar, 70% at round 50 | 40% | 99, 97, 91% | `T raymobtime-lidar/scenario.toml 50` | Met. |
| Early partition, target by round 70 | 75, 80, never | 6, 7, 8, and held after the heal; damped the same | `simulate early-partition.toml` | Met. Seed 201 has a `reconvergence` violation, 0.059 at the bound, which the damped run has not. It was not traced. |
| Late district, 20 rounds from the join | 25 to 45 | 19, 29, 19; damped 19, 24, 24 | `simulate late-district.toml` | Met on two seeds, and damped on one; every fifth round is scored. The catch-up takes 8 rounds. |
| No task loses when the other joins | blockage -8.8 | beam -0.1, blockage -0.9 | `benchmarks/sheaf_ablation.py tasks` | Missed narrowly; seeds range from -1.5 to +0.9. |
| Lone node against five neighbours, never 8 below | 14 below | mean +0.7, worst -7.6, at 76bcbf6 | `benchmarks/lone_node.py` | Met narrowly; seeds 1 to 3 give -8.0. |

## Network and cost

| target | cba8f12 | measured | command | verdict, and the bottleneck |
| --- | --- | --- | --- | --- |
| `district` in 12 rounds | 17, 18, 14 on real processes | 10, 9, 9, damped the same; earlier target 12, 11, 10, damped 12, 13, 10 | `T scenarios/district.toml 30` | Met. Real processes are below. |
| `city-1000` in 12 | 20, scored every fifth round | 12, 12, 12, damped 13, 12, 11; earlier target of the first two 14, 14, damped 15, 14 | `T scenarios/city-1000.toml 20` | Borderline, and missed against the earlier target. Large sums return through trees of 25 hops ([trunk pushes](trunk-pushes.md)). |
| 12,000 real processes in 20 | 30 at 8aaee8e | 18; no violation; one run, at `--speed 0.7` | [deep meshes](deep-meshes.md#the-fourth-run) | Met, with 1.4 times the CPU. The run ended before its heal did, at a disagreement of 0.060, so its report fails. |
| 5M at 100 nodes in 25 | 35 at 26 nodes | 10; seed 201 at 40ab5d7 | `simulate scenarios/large-model-district.toml` | Met on one seed. |
| Valley in 45 | 35, 90, never | 16, 35, 24; damped 16, 35, 25 | `simulate valley.toml` | Met. |
| Its heal: median 28, within the bound | 40, often past it | 29, 24, 44 of 40, 42, 70; damped 29, 29, 54 | the same | Bound met, median missed. It was 26.5 at 106a7cf, on eight mostly tuning seeds. Seed 203 fails the scenario's `max_disagreement`. |
| 30 meshes with failing links | 21 pass | 29; the lowest gap is 77% | `benchmarks/failing_links.py DIRECTORY --first-seed 201` | Missed by one `regression` of 2.1 points. No heal passed its bound. |
| Entries of 1,600 bytes | | about 1,300 | [trunk pushes](trunk-pushes.md) | Missed: the hubs' budgets. In `city-1000`, 950 to 1,650 bytes score the same. |
| CPU of a prediction, as 8aaee8e | twice | 0.72 and 1.00 times, at 1569ace and 67a8dce | [serving](serving.md) | Met. |
| 10,000 requests/s at a p99 of 10 ms | | p99 66 to 143 ms | `benchmarks/prediction_latency.py --client encoded` | Missed: the HTTP thread is saturated. No other server library was tried. |
| `district`, 0.10 core-seconds and 50 MiB | 0.10, 31 | below | | CPU missed: the mesh loop, the heads and the steps ([serving](serving.md)). |
| 1,000 loaded processes, p99 50 ms | 11 s | 38, 112, and 29 with a power loss, before the last optimizer | `cluster scenarios/city-1000-load.toml` on 6 machines | Met on 2 of 3 runs: CPU in rounds 2 and 3. |
| Their rounds, 1.25 times the simulated | | within it; with the power loss 1.4 to 1.6 | the same | Missed with the power loss. |
| `sync/log` has fewer lines | 3,784 | 3,691 | `wc -l` | Met. |

### Real processes, old and new alternately

b5bdf87 has the node of cba8f12, and scores every round. On one 32-core machine, seeds 201 to 203, with `sheafmesh cluster` on the holdout city
and on `district` at once, for 22 rounds at `--speed 2.5`:

| | b5bdf87 | 4b0eef4 |
| --- | --- | --- |
| city, rounds to the released target | never | 6, 3, 7 |
| city, rounds to the target | never | 16, 10, not by round 22 |
| city, score at round 22 | 59.0, 59.2, 62.8 | 69.2, 71.3, 71.9 |
| city, worst tenth below `local` | 9.0, 18.9, 18.3 | 1.1, 9.4, 4.9 |
| city, CPU seconds per node and round | 0.26, 0.29, 0.27 | 0.45, 0.41, 0.46 |
| `district`, rounds to the target | 18, 17, 16 | 10, 9, 9 |
| `district`, rounds to b5bdf87's target | 18, 17, 16 | 12, 11, 10 |
| `district`, CPU seconds | 0.100, 0.111, 0.100 | 0.134, 0.125, 0.133 |
| `district`, MiB | 31, 31, 31 | 39, 38, 39 |
| `district`, p99 in ms | 10, 12, 10 | 20, 20, 22 |

No run had a violation, and all six runs of the city fail an expectation. Rounds to an earlier target were read from scores rounded to 0.1.
The old commit's run of seed 202 waited 43 s for the host's CPU.

The `baseline` commit, d753a12, ran alternately with b5bdf87 on `district` alone, for 30 rounds at `--speed 4`:

| | `baseline` | b5bdf87 |
| --- | --- | --- |
| rounds to the target | never; it scores 53.7, 54.2, 53.3 | 17, 18, 14 |
| CPU seconds per node and round | 0.060, 0.058, 0.060 | 0.097, 0.096, 0.097 |

## Faults

| target | measured | command | verdict |
| --- | --- | --- | --- |
| The 44 reproductions exit with 0 | all, at b88a4b2; two no longer reach their case, which tests cover | each script | Met. |
| 1,000 and 10,000 fault seeds pass | 61 of 10,775 fail, among 20000 to 35099: 51 score drops, 5 refusals past the bound, 3 rollbacks, and 2 errors of the simulator, fixed in 5449ca3 | `benchmarks/fault_seeds.py` | Missed ([causes](fault-seed-drops.md)). |
| 3 of 120 fault-free fleets break the 2-point limit | 11, worst 7.8; 29 at ea8de63, and 11 at cba8f12 | `benchmarks/long_faults.py --no-faults` | Missed: the shared encoder moves away from poor nodes' tasks. |
| 200 long schedules | 41 of 200 fail with faults, the 8 longest at 6de77b2; 23 of the 172 that finished fail without; 7 lose over 5 points, the worst 8.1 | `benchmarks/long_faults.py` | Missed ([long faults](long-faults.md)). Seed 154 fails `reconvergence`, and was not read. |
| Ten real cameras within 2 points through a rollout | mean 1.1, 1.2, 1.7; worst node 3.5, 3.4, 4.1; three commits | `python -m audit rollout DATASET` | Met on the mean only. |
| Audit on one machine, and on three with power loss | 1 of 6 runs passes every check. Two lose 2.2 and 2.3 points, and three fail `progress`. No lost sample or rollback. | `python -m audit run`, `changes`, `shard` | Missed ([audit](audit.md)). |
| Upgrades | from 8aaee8e every stage passes; from cba8f12 a node with shuffled labels loses 2.2 points as it gains a sensor | [release checks](release-checks.md) | One miss, not repeated after ff3453b. |
| No test is more lenient | several remain, with no expected failure | [test review](test-review.md) | Missed. |
| Under 22,000 lines and 550 constants | 27,170 lines with the baselines, from 23,220; constants up by 8% | | Missed ([code size](code-size.md)). |
| Docs of at most 15,000 words | 14,780, and 440 in the README | `wc -w docs/*.md` | Met without the README. |

`drift` passes on seed 201. `drift-small` closes 87% of its gap where it expects 90%, and closed 85% at 4f492f9. `bad-labels` passes.

## Known wrong answers

- A node that is wiped during a rollout to a far worse encoder refuses past the bound (seeds 20309, 25587), or answers 43 points lower (131). Only
  fetching the old encoder from a peer would keep both promises.
- Seeds 25321, 27120 and 33946 report a lower round than before. Each has a restored disk and a wrong clock, the node's or its neighbours',
  in an order that the search does not exempt. We read only their events.
- A neighbour's false report of a rotation can turn a node's labels (seed 118).
- An empty node whose jobs last several rounds never becomes ready beside a verified peer.
- A lone node with 8,000 rows scores 82, against 88 with `encoder.sync=none`. After a mass deletion the encoder stays about 5 points behind.

## Next steps

1. Let a wiped node fetch the retained encoder in a rollout, and trace the rollbacks.
2. Find why `central` lost half a point on the synthetic city, and `local` up to 2.6 on the ray-traced one.
3. Weigh the linear head against the kernels on consecutive frames, for the cameras.
4. One quantiser grid for all sums; and at 12,000 nodes, a run that is long enough for its heal.

## Earlier runs

### Real processes at ea8de63, old and new alternately

b5bdf87 has the node of cba8f12 and scores every round. Three runs each of seed 201 on one 32-core machine, with both fleets at once:
`sheafmesh cluster` on the holdout city for 25 rounds at `--speed 3`, and on `district` for 30 at `--speed 4`. No run had a violation.
Two of the new commit's runs waited 56 and 101 s for the host's CPU.

| | b5bdf87 | ea8de63 |
| --- | --- | --- |
| city, score at round 25 | 60.6, 58.9, 59.9 | 68.0, 66.5, 65.3 |
| city, rounds to the released target | never | 12, 13, 9 |
| city, rounds to the target | never | 13, 20, 16 |
| city, harm | 6.5, 5.6, 8.4 | 0.1, -0.4, 1.9 |
| city, CPU seconds per node and round | 0.26 to 0.28 | 0.56 to 0.60 |
| `district`, rounds to the target | 17, 17, 16 | 17, 17, 15 |
| `district`, CPU seconds | 0.098, 0.102, 0.101 | 0.169, 0.173, 0.165 |
| `district`, p99 in ms | 13, 13, 15 | 32, 33, 22 |
| `district`, final disagreement | 0.038, 0.021, 0.010 | 0.018, 0.068, 0.011 |

The new `district` curve was flat for its last 7 to 9 rounds, which simulation does not show. The scorer stopped reading checkpoints
on time once 8 rounds awaited evaluation, which fits that length, and would flatter the new commit's later rounds. Its queue is now bounded by
bytes; the comparison was not repeated. One run of 8f64502 at `--speed 2` on 8 cores, whose scorer kept up, had no flat end. It reached the
target at round 17, with one `availability` violation.

### 12,000 processes at 8f64502

`city-12000.toml` for 65 rounds with a partition of `west` in rounds 28 to 35, seed 201, on 48 machines with `--external-partitions`. The real
cut came late, from round 30.5 to 38.3, and left 54 of the area's 1,554 nodes connected. The heal of 19 rounds counts from round 36. The references are from f68c522.

| round | 10 | 20 | 30 | 40 | 50 | 55 | 65 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gap closed, % | 39 | 74 | 85 | 88 | 89 | 90 | 91 |
| disagreement | 0.90 | 0.16 | 0.09 | 0.30 | 0.03 | 0.015 | 0.014 |

It had 1,393 elections, a p99 of 91 ms, and 169 `availability` violations. The first was on the machine with the rooftops, whose load average reached 35.
