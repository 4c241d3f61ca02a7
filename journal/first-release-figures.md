# Figures of the first release

These were measured up to 8aaee8e. The current ones are in [docs/performance.md](../docs/performance.md).

Scores are in points from 0 to 100. `local` is training alone and `central` a trainer that sees all samples; the *target*
is 90% of the way from one to the other. The mesh can pass `central`, whose heads are not coupled. Scores are taken every
fifth round, and the references are interpolated between trainings, which can make a time to target one step early.
Figures for the sheaf are in [sheaf.md](../docs/design/sheaf.md).

## Time to target

```sh
python benchmarks/targets.py runs/targets district islands city-1000 large-model --workers 8   # about 12 core-hours
```

Simulated at commit 8097364 (`district` at 47f5593, `large-model` at 929aa9b), with default settings and 10 s rounds. Each
cell gives seeds 101, 102 and 103. No run had a violation. *Harm* is how far the worst tenth of the nodes is below its own `local` score; negative is above.

| scenario | nodes | parameters, bytes per round | rounds to target | mesh | local | central | worst group's gap closed | harm |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `district` | 100 | 0.1M, 32,000 | 15, 25, 15 | 87.4, 88.1, 88.3 | 62.4, 65.8, 63.0 | 86.1, 87.1, 87.8 | 103, 103, 100% | -5.9, -5.5, -5.4 |
| `islands` | 105 | 0.1M, 32,000 | 20, 20, 25 | 87.5, 87.9, 85.8 | 62.8, 63.5, 63.4 | 86.8, 87.4, 86.1 | 99, 97, 94% | -7.8, -7.5, -5.5 |
| `city-1000` | 1,000 | 0.1M, 32,000 | 20, 20, 20 | 90.2, 90.1, 89.3 | 63.6, 65.0, 63.8 | 89.6, 89.5, 89.0 | 100, 101, 99% | -9.2, -7.8, -7.7 |
| `large-model` | 9 | 5M, 160,000 | 45, 45, 30 | 89.5, 89.2, 90.2 | 75.4, 74.3, 71.3 | 90.5, 89.7, 91.1 | 90, 97, 91% | 0.4, 0.2, -0.2 |

`district` takes 15 or 20 rounds on seeds 104 to 108.

### Against the baseline commit

```sh
sed -E 's/^(round_count|deadline_round) = .*/\1 = 75/' scenarios/district.toml > district-75.toml
sheafmesh cluster district-75.toml --speed 5 --seed 101 --output runs/101    # and 102, 103, at each commit
```

`district` cut to 75 rounds: 100 real processes at 0.1M parameters on an otherwise idle 32-core AMD EPYC virtual machine,
the two commits alternately, with no warm-up. Each cell gives seeds 101, 102 and 103. No run had a violation or a late
round. The baseline's gossip is not tuned; [the rivals](#rivals) are.

| | `baseline` | 69b2730 |
| --- | --- | --- |
| rounds to target | not within 75 | 15, 20, 15 |
| score at round 75 | 61.0, 63.0, 61.9 | 86.7, 87.3, 87.7 |
| gap closed, between each commit's own references | 5, -4, 5% | 105, 103, 102% |
| final disagreement | 1.94, 2.25, 1.98 | 0.011, 0.005, 0.010 |
| CPU seconds per node and round | 0.059, 0.058, 0.058 | 0.066, 0.061, 0.061 |
| memory (PSS) per node, MiB | 27.9, 28.0, 28.1 | 30.2, 30.0, 30.1 |
| disk writes per node and round, kB | 252, 251, 252 | 42, 42, 42 |

By the medians, a node takes 6% more CPU and 7% more memory than at the baseline. These runs consist mostly of the first
50 rounds, in which CPU per round is [highest](#scale-and-resources).

## Faults

```sh
python benchmarks/targets.py runs/targets heal-one-way heal-single-bridge heal-line heal-line-stable join-and-wipe \
    sequencer-kills flapping-bridge bad-labels drift drift-fast drift-small --workers 2
```

Simulated like the table above, with 31 to 100 nodes, at commit 8097364 (drift at 47f5593, the stable line at 929aa9b). A
heal lasts until disagreement is first under 0.05; the goal is 20 rounds, and the computed bound 24 or 25. Scores should drop
by at most 2 points after it. No run had a violation.

| scenario | result for seeds 101, 102, 103 | goal |
| --- | --- | --- |
| `heal-one-way` | heals in 11, 7, 17 rounds after the second direction returns; scores drop by at most 1.1 | met |
| `heal-line-stable`, 30 hops | heals in 5, 6, 5; scores drop by at most 1.6 | met |
| `heal-line`, the same with 2% outages | heals in 10, 7, 8, and ends at 0.03 or less; scores drop by 2.1, 0.7, 0.2 | met; drop **missed** in one run |
| `heal-single-bridge`, down a fifth of the time | heals in 15, 10, 18; scores drop by at most 1.2, but by 2.9 on tuning seed 1 (c0f3af8) | met; drop **missed** on that seed |
| `join-and-wipe` | new nodes agree in 12, 8, 11 rounds, wiped ones in 10, 8, 12 | met (15) |
| `sequencer-kills`, all four every 10 rounds | target in 15, 25, 20 rounds: at most 1.33x | met (1.5x) |
| `flapping-bridge`, two links in series, each down 30% | target in 45, 30, 20 rounds; 31, 37, 37 elections against about 20; final disagreement at most 0.02; the worst group closes 93% of its gap | met |
| `bad-labels`, 5% of the nodes | no group scores more than 0.6 points below `district` | met (1) |
| `drift`, seeds 101 to 106 | 74.3, 76.6, 73.0, 75.7, 79.8, 83.9 points at round 200, within 0.5 of `central`; at target 60 rounds after the drift; harm from then on at most 1.8, -0.5, -2.6, 0.7, 0.3, -4.1 | time met; harm (1) **missed** at one round of one run |
| `drift-fast` (101 to 106), `drift-small` | at target in time; harm at most -0.5 | met |

A heal takes three rounds to get a snapshot, about four to send 50 kB of snapshots at the 15 kB per round that a relay can
spare, and then their spread and any outages. A 30-hop line with 2% outages is whole only 30% of the time, so its ends are
often a few entries apart. The sequencer then [shortens its steps](../docs/design/protocol.md#the-log-engine), which costs the line and the
flapping bridge about 0.5 points. A side that was cut off fits its own sites, and loses that gain when its branch loses.

After `drift`, a node has about three new labels in 60 rounds.
They [determine a turned antenna](../docs/operations/drift.md) but not a moved obstacle, so neither the mesh nor `central` returns to the
earlier 87 points. The harm comes from one to three nodes that miss or misjudge their change. The 1.8 does not: a node
had restarted 0.02 rounds before it was scored, had no model yet, and counts as 0 points.

## Scale and resources

Real processes at commit 38a8c08 (the 40-round run at cb55d9c), seed 101, one run each,
on AMD EPYC virtual machines whose speed varies. Rounds last 10 s,
with outages, buses, 5% restarts an hour and prediction load. The model has 0.1M parameters. Resources are means over nodes.

```sh
sheafmesh cluster scenarios/district.toml --seed 101 --output runs/100
python benchmarks/cluster_scale.py scenarios/city-1000.toml --seed 101 --round-count 40 --output runs/1000
sheafmesh cluster scenarios/city-1000-partition.toml --seed 101 --output runs/1000-partition
sheafmesh cluster scenarios/city-12000-partition.toml --seed 101 --output runs/12000-$I \
    --hosts $HOSTS --host-index $I --external-partitions    # on each of 50 machines; see cluster.md
```

| | 100 nodes | 1,000 nodes | 1,000, partition | 12,000, partition | target |
| --- | --- | --- | --- | --- | --- |
| machines x cores | 1 x 8 | 1 x 32 | 1 x 32, busy | 50 x 8 | |
| rounds | 150 | 40 | 150 | 100 | |
| rounds to 90% of the gap | 15 | 15 | 35 | 30 | 100 at 1,000 nodes; 1.5x that at 12,000 |
| gap closed at the end | 105% | 100% | 102% | 98% | |
| bytes per round, median node | 16,600 | | 14,200 | 11,300 | |
| bytes per round, largest | 31,645 | 31,614 | 31,667 | 31,680 | at most 32,000 |
| memory (PSS), MiB | 31 | 27 | 29 | 28 | 50 |
| core-seconds per round | **0.086** | 0.062 | 0.078 | 0.058 | 0.08 |
| prediction requests per node and round | 13 | 2 | 2 | 0.4 | |
| disk writes a day, GB | 0.38 | 0.36 | 0.36 | 0.35 | 1 |
| rounds finished late | 0 | 0 | 0.02% | 0 | 1% |
| prediction p99, ms | 15 | 8 | 87 | 35 | |
| partition's length, rounds | | | 20 | 15 | |
| rounds to agree after it (bound) | | | 5 (24) | **25** (28) | 20, and the bound |
| violations | 0 | 0 | 0 | 0 | 0 |

- Time to target at 12,000 nodes is **2x** that of the 40-round run, and 1.5x that of 1,000 simulated nodes.
  Only the 600 to 1,500 nodes around each sequencer contribute to an entry, and the role
  [moves through the city](../docs/design/protocol.md#the-log-engine).
- At 12,000 nodes the real network cut off six machines (1,440 nodes), and another machine (240 nodes) lost power for
  three rounds meanwhile. The heal is within the bound but **misses the 20-round target**: the snapshots need about 20
  rounds to spread through that area.
- The same 40 rounds have taken 0.083 core-seconds per round, and 25 rounds to the target, in another run (38a8c08), so the CPU
  target has no margin. CPU per round is highest in the first 50 rounds, which take twice the training steps. Over half of it is the event loop,
  which handles about 50 datagrams each way.
- Latency is high because 12 to 31 nodes share each core and all work in the first 3 s of a round. See
  [Prediction latency](#prediction-latency) for a node with cores of its own.
- In the 40-round run, all 1,000 nodes were serving 35 s after the command (target: 60 s). The emulator, supervisors, load
  generators and scorers took 2.0 cores in all. The emulator delivered 2% of datagrams more than 20 ms late and dropped none.

### 5M parameters

Nine processes on 8 cores at `--speed 2`, commit 38a8c08, seed 101; the hub has 8 neighbours and every uplink carries 500 kbps.

| `sheafmesh cluster scenarios/...` | measured | target |
| --- | --- | --- |
| `large-model.toml`: gap closed | 85% at round 30, 83% at rounds 105 and 110, 93% at 300 | 85% within 300 rounds |
| bytes per round, median node and largest | 19,300; 150,700 | at most 160,000 |
| memory (PSS), mean | 271 MiB; up to 410 MiB for a node with all four sensors (26 rounds, at 840ed2c) | 500 MiB |
| core-seconds per round; disk writes a day | 0.41; 0.8 GB | none; 5 GB |
| `large-model-wipe.toml`: a wiped node agrees again after | 19 rounds | 100 |
| `large-model-partition.toml`: six leaves of one hub agree again after | 85 rounds (bound 122) | 100 |

No run had a violation.

## Prediction latency

```sh
python benchmarks/prediction_latency.py --round-seconds 4 --phase-rounds 2 --saturation-rates 4000 9000 18000
python benchmarks/prediction_latency.py --round-seconds 4 --phase-rounds 2 --saturation-rates 2500 6000 --parameter-count 5000000
```

Three real processes on an idle 32-core AMD EPYC virtual machine with AVX2 BLAS kernels, at commit 25cdf63, with the
measured node on 2 cores. It holds four sensors and 2,000 samples, and trains and commits every 4 s, 2.5 times as often
as by default. `tritonclient` sends one row of all four sensors at 500 requests/s, open loop, timed from when each request
was due; the client's own p99 delay of about 2 ms is included. Each cell is the range over three runs of 8 s, in ms. No
request failed, and every checked answer was within 0.0001 of that of its round's checkpoint.

| during | 0.1M p99 | 0.1M p99.9 | 5M p99 | 5M p99.9 |
| --- | --- | --- | --- | --- |
| training and checkpoints | 3.5 to 3.8 | 5.8 to 9.0 | 8.1 to **11.3** | 12.0 to 13.9 |
| a neighbour's crash | 3.4 to 4.1 | 5.5 to 7.3 | 8.4 to 9.0 | 10.1 to 11.2 |
| a wiped neighbour's replay of a short log | 3.5 to 3.8 | 5.2 to 6.6 | 8.4 to 9.8 | 10.6 to 14.2 |
| its own replay after a wipe | 3.3 to 3.8 | 4.9 to 5.9 | 9.5 to **10.6** | 13.5 to 15.0 |
| 135 rounds of training, one run (1) | 4.4 | 8.0 | **10.5** | 14.2 |
| a wiped neighbour's download of four snapshots (1) | 4.3 | 11.3 | **10.1** | 13.7 |
| its own download of four snapshots (1) | 4.0 | 9.1 | 9.6 | 13.2 |
| training and checkpoints, default 10 s rounds (2) | | | 7.5 to 8.2 | 10.1 to 14.6 |

1. With `--round-seconds 4 --first-phase-rounds 135 --catch-up-rounds 25`, both sizes at once on 16 cores each. The answers
   of 8 rounds per phase were checked; in the other rows, all were.
2. With `--no-faults --phase-rounds 2`, at commit cc22e66.

The target of 10 ms holds at 0.1M. **At 5M it has no margin:** it holds with default rounds, is missed by up to 1.3 ms
with 4 s rounds, and on a virtual machine with a busy host the p99 is 15 to 22 ms. Each forward pass streams 20 MB through
one core, which takes 0.7 ms at best.

| model | offered per second | answered per second | answers' p99, ms | refused | refusals' median and p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.1M | 4,000 | all | 6 to 9 | none | |
| 0.1M | 9,000 | 8,500 to 9,000 | 20 to 119 | up to 5% | 76 to 92; 228 to 312 |
| 0.1M | 18,000 | 1,900 to 4,400 | | 76 to 89% | 104 to 133; 1,100 to 1,600 |
| 5M | 2,500 | all | 27 to 36 | none | |
| 5M | 6,000 | 3,500 to 4,500 | 114 to 164 | 24 to 42% | 11 to 15; 144 to 253 |

A node saturates at about 9,000 requests/s at 0.1M and 4,000 at 5M, and no round was late at any rate. At 18,000 the
refusals alone nearly fill the HTTP thread, and the clients pass the limit of 4,096 connections, so some get 503.

After SIGKILL or a wipe, a node serves 2.0 to 5.1 s after its process starts at 0.1M, and 3.3 to 5.2 s at 5M. That
includes importing PyTorch.

In `python benchmarks/cluster_scale.py scenarios/district.toml --output runs/scale --round-count 10` (100 real processes
on the same machine, cc22e66, seeds 101 to 103), the worst group's p99 is 4.8 to 5.2 ms, and a node takes 0.071 to 0.075
core-seconds per round.

## Rivals

```sh
python -m benchmarks.rivals compare scenarios/city-1000.toml --output runs/rivals   # about 30 core-hours
python -m benchmarks.rivals compare scenarios/district.toml --output runs/rivals
```

Simulated, 0.1M parameters, 32,000 bytes per round, mean score over seeds 101 to 103. Both engines face the scenario's
loss, outages and restarts. Rows on *ideal links* run in lockstep with the same trainer and sheaf, no faults, and 24,000
payload bytes per node with free headers. The rivals were tuned on other seeds of `district`; see
[journal/rivals.md](../journal/rivals.md).

**1,000 nodes** (training alone 64.2, central 89.4).

| method | round 30 | round 50 | round 100 | round 150 | gap closed, by seed | log reaches its final score at round |
| --- | --- | --- | --- | --- | --- | --- |
| log engine | 87.2 | 88.3 | 89.4 | 89.9 | 1.02, 1.03, 1.01 | |
| PowerGossip, the gossip engine | 68.3 | 73.4 | 78.8 | 81.6 | 0.70, 0.70, 0.67 | 10, 10, 15 |
| PowerGossip, ideal links | 71.4 | 77.5 | 83.5 | 85.8 | 0.86, 0.86, 0.85 | 20, 20, 25 |
| CHOCO-SGD, ideal links | 75.1 | 78.7 | 82.4 | 83.9 | 0.78, 0.78, 0.79 | 15, 15, 20 |
| whole encoders, ideal links (e15a099) | 64.7 | 70.6 | 77.6 | 80.6 | 0.65, 0.66, 0.65 | |
| pretrained and frozen, ideal links (e15a099) | 84.8 | 85.0 | 85.4 | 85.7 | 0.87, 0.85, 0.85 | |

The log engine reaches the best rival's final score 7.5x, 7.5x and 6x sooner (goal: 5x). It closes 1.2x that rival's share
of the gap. **The goal of 2x is missed**, and cannot be met against a rival that closes 86%.

**100 nodes** (training alone 63.7, central 87.0).

| method | round 30 | round 50 | round 100 | round 150 | gap closed, by seed | log reaches its final score at round |
| --- | --- | --- | --- | --- | --- | --- |
| log engine | 85.9 | 86.7 | 87.5 | 88.0 | 1.06, 1.04, 1.03 | |
| PowerGossip, the gossip engine | 70.4 | 75.4 | 80.5 | 82.1 | 0.76, 0.79, 0.81 | 15, 15, 15 |
| PowerGossip, ideal links | 75.4 | 80.4 | 84.1 | 85.1 | 0.91, 0.91, 0.93 | 20, 25, 25 |
| CHOCO-SGD, ideal links | 78.9 | 82.0 | 84.6 | 85.3 | 0.91, 0.92, 0.95 | 20, 30, 30 |
| whole encoders, ideal links | 66.5 | 72.7 | 80.0 | 81.6 | 0.77, 0.76, 0.77 | 15, 15, 10 |
| pretrained and frozen, ideal links | 84.1 | 84.3 | 84.8 | 85.1 | 0.94, 0.89, 0.92 | 25, 25, 25 |

Unmarked rows are from commit 38a8c08. At 8097364 the log engine passes the best rival's final score at 1,000 nodes by round 25
on every seed, and ends at 89.9.

The gossip engine does not keep the reconvergence promise. Its copies' disagreement is 1.1 to 1.4 at the bound on
`heal-single-bridge` (e15a099), and 1.3 to 1.7 at the end of `city-1000` with no partition, against a threshold of 0.05.

### Whole models at 5M parameters

```sh
python -m benchmarks.rivals.whole_model scenarios/large-model.toml --seed 101
```

Simulated, seeds 101 to 103, the hub with 8 neighbours at 500 kbps.

| one exchange | bytes that the hub sends | time on its uplink |
| --- | --- | --- |
| whole float32 encoders, with the budget lifted | 107 to 108 MB | 30 to 31 minutes |
| one round of either engine | at most 160,000 | at most 2.6 s |
