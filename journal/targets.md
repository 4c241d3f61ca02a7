# Targets of release 0.3.0

Three values are seeds 201 to 203 at 8f64502, simulated, unless stated. One later commit changes behaviour: 4aeb04b, in catch-up.
`T SCENARIO N` stands for `python -m benchmarks.targets runs/t SCENARIO --round-count N --workers 8`. The *released target* is that of
cba8f12 on the same seed: 65.50, 67.11 and 64.61 on the tuning sites, and 63.27, 63.56 and 67.74 on the holdout sites. Pass it to
`sheafmesh simulate --target-score`. cba8f12 reached none of the six in 75 rounds.

## Learning

| target | cba8f12 | measured | command | verdict, and the bottleneck |
| --- | --- | --- | --- | --- |
| Ray-traced city, released target in 8 rounds | never | tuning 6, 8, 8; holdout 6, 4, 4 | `T tuning.toml 30`, `T holdout.toml 30` | Met in simulation. Missed on real processes (below). |
| The same, target in 30 | never | tuning never (87, 86, 71% of the gap); holdout 12, never (90%), 20 | the same | Missed on 4 of 6. The new head raises `local` by 4 to 6 points and `central` by 2 to 5. The ceiling without privacy was not measured again. |
| Its worst tenth at most 1 below `local` | 5 to 27 | tuning 5.6, 5.0, 8.2; holdout 2.1, 11.6, 2.1 | the same | Missed. 2 to 30 held-out rows cannot resolve 5 points ([selection](selection.md)). Four runs have 1 to 4 `regression` violations. |
| Cameras, top-1 59 at round 20 | 57.2 | 59.7, 59.2, 59.8 | `T deepsense5-camera/scenario.toml 25` | Met in simulation; not run on real nodes. Seeds 1 to 3 gave 58.1 in lockstep. |
| Lidar, 70% at round 50 | 40% | 64, 110, 88% | `T raymobtime-lidar/scenario.toml 50` | Met on two seeds. `central` ranges from 50 to 54. |
| Early partition, target by round 70 | 75, 80, never | holds from round 70 on all three | `simulate early-partition.toml` | Met. |
| Late district, 20 rounds from the join | 25 to 45 | 39, 44, 44 | `simulate late-district.toml` | Missed. It was 24, 29, 29 before 99e8b45; the difference was not traced. |
| No task loses when the other joins | blockage -8.8 | blockage +0.7, beam -1.3 | `benchmarks/sheaf_ablation.py tasks` | Missed for beams ([kernel head](kernel-head.md)). |
| Lone node against five neighbours, never 8 below | 14 below | top-1 mean +0.8, worst -7.4; score +0.1, -9.6 | `benchmarks/lone_node.py` | Met for top-1 only. |

## Network and cost

| target | cba8f12 | measured | command | verdict, and the bottleneck |
| --- | --- | --- | --- | --- |
| `district` in 12 rounds | 20, scored every fifth round | 15, 13, 15 | `T scenarios/district.toml 30` | Missed. No gain on real processes (below). |
| `city-1000` in 12 | 20, likewise | 18 and 16; seed 203 did not finish | `T scenarios/city-1000.toml 25` | Missed. Sums arrive late, so entries stay near 930 bytes ([admission](budget-admission.md)). |
| 12,000 real processes in 20 | 30 at 8aaee8e | 55 | below | Missed, and slower than 8aaee8e. The deep mesh was not tuned. |
| 5M at 100 nodes in 25 | 35 at 26 nodes | not run | | Unknown. |
| Valley in 45 | 35, 90, never | 23, 85, 29, at 6bba69b | `simulate valley.toml` | Met on two seeds. |
| Its heal: median 28, within the bound | 40, often past it | 39, 34, 49 of 40, 42, 70 | the same | Bound met, median missed. |
| 30 meshes with failing links | 21 pass | 15 of the 15 that finished | `benchmarks/failing_links.py DIRECTORY` | Half run. |
| CPU of a prediction, as 8aaee8e | twice | 0.46 ms against 0.50, at 6e6b83d | [serving](serving.md) | Met. |
| 10,000 requests/s at a p99 of 10 ms | | p99 64 to 131 ms; 8aaee8e 54 to 79 on the same busy machines | `benchmarks/prediction_latency.py --client encoded` | Missed: Python per request. |
| `district`, 0.10 core-seconds and 50 MiB | 0.10, 31 | 0.17, 39 | below | CPU missed: 20 early local steps, the kernel heads and the flood's timers. |
| 1,000 loaded processes, p99 50 ms | 11 s | 45 to 59 ms, the busy group 128, at f75252c; 2 s or more with a power loss, before the last fix | `cluster scenarios/city-1000-load.toml` on 6 machines | Missed: CPU. |
| `sync/log` has fewer lines | 3,784 | 3,783 | `wc -l` | Barely. |

### Real processes, old and new alternately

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
target at round 17, with one `availability` violation. The `baseline` commit was not run.

### 12,000 processes

`city-12000.toml` for 65 rounds with a partition of `west` in rounds 28 to 35, seed 201, on 48 machines with `--external-partitions`. The real
cut came late, from round 30.5 to 38.3, and left 54 of the area's 1,554 nodes connected. The heal of 19 rounds counts from round 36. The references are from f68c522.

| round | 10 | 20 | 30 | 40 | 50 | 55 | 65 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gap closed, % | 39 | 74 | 85 | 88 | 89 | 90 | 91 |
| disagreement | 0.90 | 0.16 | 0.09 | 0.30 | 0.03 | 0.015 | 0.014 |

It had 1,393 elections, a p99 of 91 ms, and 169 `availability` violations. The first was on the machine with the rooftops, whose load average reached 35.

## Faults

| target | measured | command | verdict |
| --- | --- | --- | --- |
| The 44 reproductions exit with 0 | all; two of them no longer reach their case, which tests cover | each script | Met. |
| 1,000 fault seeds pass | 16 fail, at 0e7ef89: 17, 33, 219, 335, 458, 516, 574, 652, 703, 712, 765, 768, 778, 817, 834, 889 | `benchmarks/fault_seeds.py` | Missed. Seed 17 is a late election, and the others that were read are score drops. That check allows 2 + 100 / sqrt(labels) points. 10,000 were not run. |
| 3 of 120 fault-free fleets break the 2-point limit | 29, worst 9.4, at ea8de63; 11 at cba8f12 | `benchmarks/long_faults.py --no-faults` | Missed, and worse since the kernel heads. Five variants failed ([long faults](long-faults.md)). |
| 200 long schedules | 7 of the 25 shortest fail, worst 4.9 | `benchmarks/long_faults.py` | Mostly not run. |
| Ten cameras within 2 points through a rollout | mean -0.6, -0.4, -1.1; one node -3.2 | `benchmarks/rollout_faults.py` | Met on the mean, simulated. |
| Audit on one machine | 30 of 32 checks; `audit changes` fails availability, progress and regression | `python -m audit run --seed 2` | Missed ([audit](audit.md)). |
| Audit on three machines with power loss | 9 of 9 | [release checks](release-checks.md) | Met, without accuracy or operations. |
| Upgrades | data and programs hold; from 8aaee8e one node drops 3.2 points | the same | One miss. |
| No test is more lenient | eight remain, and two strict expected failures | [test review](test-review.md) | Missed. |
| Under 22,000 lines and 550 constants | 26,900 lines, from 23,220; constants up by about 9% | | Missed. |

Known wrong answers: a lone node's served blockage score falls from 82.3 to 78.6 as it trains, and from 71 to 46 with a memorising encoder; seed 768
drops a node from 39 to 4 for a moment as it switches from `local` to `shared`; seed 458 drops one from 78 to 47 for three rounds on joining a young branch.

## Next steps

1. Weigh the kernel heads on held-out rows, or add a head on the readings alone. The fluctuation, the lone node's loss and most failing seeds point there.
2. Record the gradient step as a program, or return `local_step_count_range` to (5, 10), which costs lidar about 1.3 points.
3. Trace the late district's slowdown, and repeat the comparison on real processes.
4. Tune the flood at 12,000 nodes, where the first 20 rounds go to elections and forks.
