# Changing encoders in a running fleet

## Problem

Release 0.1.0 had one digest of all encoders. It was in every checkpoint and in the link handshake, so adding
`[encoders.radar]` stopped every node from restarting, and nodes with different definitions refused each other.

## Naming a log

| option | cost | verdict |
| --- | --- | --- |
| Keep the sensor's index on the wire, and translate it with a catalogue in the peer's hello | No bytes per message | A restarted peer's first messages would be read with its old catalogue. Not built. |
| A 16-bit digest in each message | 2 bytes | Two of 30 sensors collide in 0.7% of fleets. Not built. |
| A 32-bit digest in each message | 4 bytes; a full chunk still fits in 1,130 | Chosen: it has no state. |

On disk the key has the 64-bit digest. Release 0.1.0 stored only the digest of the whole model, so its checkpoint cannot
say which encoder changed: a node must commit one round with the old `fleet.toml` first.

## What serves meanwhile

| option | verdict |
| --- | --- |
| Train both versions, with two logs per sensor | Twice the CPU and bytes, and `fleet.toml` must hold both definitions. Not built. |
| A frozen copy of the whole model | Its heads were fitted on the held-out rows, so it has no honest score, and it ignores corrected labels. Not built. |
| Frozen encoders and the stored sheaf sections, with heads refitted on the same buffer | Chosen. One more head fit per round, and both models have scores on the same rows. |

The checkpoint stores the definition, so the operator writes only the new one. If the old encoder cannot be built, the
node refuses to start, so that the operator notices on the first node. `encoder.rollout=immediate` is the way past that
which keeps the samples.

## When to switch

A node with 30 samples holds out 3 rows, and one with 400 about 40, so one node's comparison is noise. Gains are pooled
over the readiness reports.

- First rule: add 0.8 times the *mean* of the neighbours' weights. On a line of three nodes with 400 samples and one
  with 12, the small node never switched: its gain was +24 at weight 96, under the limit of 100. Small neighbours dilute
  a mean. The rule now takes the largest weight, and a node that has switched reports weight 100, so the decision
  spreads hop by hop. All four switch.
- Undoing a change first ran the same comparison. One node of four stayed at -0.26 for 60 rounds, since an encoder was
  compared with an earlier state of itself. A node whose previous encoders have the configured digests now switches as
  soon as it is ready.
- A new log is PROVISIONAL until every node nearby knows it, and a superseded provisional encoder stops serving. A node
  that has switched marks it VERIFIED, so it cannot fail requests later.

- Wrong guess: that held-out rows are fair to both models. In the 20-node upgrade (seed 1), 130 rounds after the camera
  encoder was replaced, the pooled held-out gain was -4 to -8 and no node switched. On 2,000 new samples per node the new
  model was better on 14 of 15 nodes, by 1.0 points on average. Release 0.1.0 held out nothing, so its encoder had
  memorised those rows, and an added sensor also moves the held-out blocks. Scoring the new model on its trained rows too
  would reward memorising. The only rows that neither model has seen are new ones, so arrivals are now a second
  comparison, and either can end the rollout. Consecutive frames of a stream slightly favour the new model, whose encoder
  trains on the frames before them; this was not measured.

- Adding radar to 7 of the 20 nodes, with almost no new labels afterwards (seed 1): one run ended all rollouts within 18
  rounds, but in a second, 4 of 7 were still open after 160, at a held-out gain of -0.6 to -2.0. The first radar samples had come
  as one batch, which the untrained radar encoder predicted 4 points worse, and which filled the window. A round now adds
  at most 64 rows to it, and the benchmark's nodes receive 0.5% new labels a round while a rollout is open.

The discount 0.8, the weight 100 and the 10 rounds were not tuned.

## Seeded initial weights

Of 61,344 initial weights of four encoders, 28,751 differed by up to 2e-7 between `ATEN_CPU_CAPABILITY=default` and
`avx2`. With the arithmetic in float64 (`model/seeding.py`), none differs between `default`, `avx2` and `avx512`. Other
PyTorch builds and ARM were not tried. Drawing normal samples directly in float64 also gave no differences, but changed
every weight; repeating PyTorch's Box-Muller order keeps them within 2e-7. Files written by `enroll` would cover any
initialiser, but add a file to copy for every sensor, and were not built.

## The 20-node run

The last section has the figures of seeds 101 and 102, at 9e9a97f. Both miss the limit of 2 points, each on one node.

- Seed 102, node 11, 30 samples: 2.4 in the upgrade stage and 2.5 later. Its blockage score fell from 75.8 to 73.9 with its
  31st sample, under release 0.1.0; it was 75.5 after the upgrade, and fell to 72.4 with its 32nd sample, and then to 70.8.
  So single labels seem to move so small a head by more than the limit. A run without new labels would tell.
- Seed 101, node 0, the one with 300 random labels: its beam score fell from 53.2 to 45.8 at the restart that began its
  radar rollout, and stayed there. That is at most 1.3 points below its mean score under release 0.1.0. The cause was not
  found. The previous model differs from the stored one only in that it gets no neighbour's projections or drift reports.
- The deletion stage shows nothing about accuracy (90.5 to 90.7, and 91.9 to 91.7): that node had recovered when 800 good
  samples arrived with its radar.

## The 20-node run's figures, before `selection.md`

```sh
python -m benchmarks.fleet_upgrade OLD_VENV/bin/sheafmesh --output runs/upgrade --seed 101
```

Release 0.1.0 enrolls and trains 20 node processes on synthetic sites, with 30 to 800 samples each and rounds of 1 s.
They are then changed one by one, each under 4 requests a second. Labels grow by 0.5% a round while a rollout is open.
A run takes 9 minutes and about 4 cores of an x86-64 server. It exits with status 1 if a score drops by over 2 points, as
one did on both of these seeds.

| stage | mean score, seeds 101 and 102 | largest drop of one node from the stage's start |
| --- | --- | --- |
| Release 0.1.0 | 82.9, 83.5 | |
| Upgrade | 84.4, 84.4 | 1.6, 2.4 |
| Add radar to 7 nodes | 87.3, 86.9 | 3.7, 1.2 |
| Replace the camera encoder of 15 | 89.0, 88.7 | 1.1, 0.7 |
| Delete 300 labels, revoke a node, change an address | 89.2, 88.7 | 0.4, 1.0 |

No sample was lost, and none of 64,000 requests failed outside a restart, which took 3.1 s at the median and at most 10.6 s.
The last rollout ended 20 to 49 rounds after the last restart.
