# Checking a release from outside

The tests open archived data directories. They do not show that `pip` can upgrade a running fleet, that a fleet survives a real
loss of power, or that the manual's commands run. These checks were written without the implementation's authors.
Each is one run on one seed, on virtual machines of 8 cores. Release 0.1.0 is 8aaee8e, and 0.2.0 is cba8f12.
The runs at 4b0eef4, e9596a0 and cfc0f0a follow release 0.3.0; the others precede it.

## Upgrading with pip

Each node had its own environment with the earlier release, and rounds of 1 s. While it ran, `pip install --upgrade --no-deps`
installed this release, alternately from a wheel and from a `git+file` URL. The node was then restarted. `tritonclient` scored
every node's beams on 1,000 fixed rows about every 2 s. The script is not in the repository.

The fleet of 0.2.0 had 9 nodes. Between them they held a pin, saved models, a private copy, an open rollout with and without a pin,
deleted and relabelled samples, a changed peer list, a revocation, uint8 images, point clouds, an adapter, an own encoder with batch
normalisation and an own task. The fleet of 0.1.0 had 5 nodes.

| compared across the upgrade, at a1c163b | result |
| --- | --- |
| Samples, their export, peers, revocations, saved models, pins, open rollouts | Equal. |
| Both releases' exports of each stored model; the answers of pinned and saved models | Equal within 0.002. |
| `ingest` of the same files, by either release's command | Adds nothing. |
| Status fields and metric names | All remain, except `trained_entry_hash`. |
| Requests outside a restart | None failed. The first answer came 3.0 to 5.0 s after the start. |
| Lowest score in the next minute or more, against the last before | At worst 1.6 points lower. |

The code blocks of release 0.2.0's deployment, API, data, changes, tasks and models pages, and its small CNN, run unchanged at
6bba69b. An installation without a C compiler, from a clone with the `build/` directory of 0.2.0, trains, answers and exports.

    python -m benchmarks.fleet_upgrade OLD_VENV/bin/sheafmesh --output DIRECTORY --seed N

| from, seed | commit | mean score before and after the upgrade | largest drop of a node | exit status |
| --- | --- | --- | --- | --- |
| 0.2.0, 1 | 90631c5 | 85.0, 84.5 | 4.4 | stopped after it had failed |
| 0.1.0, 2 | 90631c5 | 84.2, 84.6 | 3.8 | 1 |
| 0.2.0, 1 | ea8de63 | 85.2, 85.4 | 1.7 | 0 |
| 0.1.0, 2 | ea8de63 | 84.0, 85.0 | 3.2 | 1 |
| 0.2.0, 301 | 4b0eef4 | 84.4, 84.3 | 1.3, but 3.2 when a sensor is added | 1 |
| 0.1.0, 302 | e9596a0 | 83.7, 84.4 | 1.8 | 0 |

The runs at ea8de63 lost none of 22,718 samples, and none of 70,159 requests failed outside a restart. The last two lost none of
21,028, and none of 65,630 failed. They restart each node from another source tree; the upgrade with `pip` was not repeated.

| finding | outcome |
| --- | --- |
| Nodes with 30 samples lost 3 to 5 points at the upgrade, and did not regain them. | Fixed: the kernel heads get the sheaf's whole prior. |
| A node with 20 samples fell from 58 to 40 over 350 rounds with 5 restarts; release 0.2.0 held 58 over 70 rounds with 2. Its saved models showed the code head's weight falling from 0.54 to 0.16: it was compared with a kernel that had been tuned on the same rows. | Fixed: the kernel's gain is discounted on few rows. The same case then ended at 58.5 after about 120 rounds and 2 restarts; the long one was not repeated. |
| From 0.1.0, a node with 100 samples is up to 3.2 points lower just after its upgrade, and 1.8 higher when the stage ends. | 1.8 at e9596a0, on another seed. The benchmark's limit is 2. |
| At 4b0eef4, the node whose newest 300 of 1,100 labels are permuted fell from 64.2 to 58.9 on beams when it restarted into a rollout. It stayed there while it served RETAINED, until good samples arrived. | The drift correction took such labels for a change: one `Trainer` on fixed encoders fell from 90 or 91 to 46, 52 and 67 on three seeds. Release 0.2.0 also scored 64. That is fixed at ff3453b, where two new seeds stay at 89 and 91. A restart did not move that trainer's score, so the further 5 points are not explained, and the benchmark was not run on the fix. |
| At 90631c5, one node never ended a rollout, at a gain of -0.5. The machine was overloaded. | Not seen after the new selection. |
| The new `ingest` gets status 405 from a node of 0.1.0 if its rows have no ids. | An upgrade step: nodes before clients. |

## Power loss on three machines

    sheafmesh cluster scenarios/three-hosts.toml --speed 3 --seed N --output shard-I --data-root DATA --hosts A,B,C --host-index I
    python -m audit attach shard-I --output audit-I --last-round 80 --seed N

90 nodes ran with default settings. A loss of power killed all programs of one machine, and dropped its unsynced writes. Both commands
were then repeated, the first with `--resume`. The east is cut off in rounds 15 to 29.

| commit, seed | losses | the audit's 9 checks | the cluster's report |
| --- | --- | --- | --- |
| abddc0c, 1 | East at round 40, centre at 52 | Pass, with 8,224 checks of acknowledged samples and 104,528 requests. | No violation. `max_disagreement` fails, with 0.371 at round 50. |
| a1c163b, 2 | West at round 22 | Pass; each machine's history was checked by itself. | Passes. The heal took 16 rounds of a bound of 30. |
| 4e88a91, 2 | Centre at round 33, east at 53 | Pass, with 7,966 checks of acknowledged samples and 103,369 requests. | Passes. The heal took 18 rounds of 30. |

With the audit's load, a node took 0.23 to 0.25 CPU seconds a round, and the fleet closed 90% of the gap only at round 85, never, and 80.

The scenario probes disagreement at round 50, and knows nothing of a real loss. In the first run the east had restarted only 6 rounds
before, and reported that it was not in sync. All its nodes were in sync at round 65, within the bound of 38 rounds. The later runs keep
their losses away from that probe, so their reports do not show that this case got faster.

A run of `audit/cluster.toml` on two cores of an overloaded machine failed `availability`, `progress` and `reconvergence`. The manual asks for 4
idle cores. `attach` does not score the nodes or apply pins, deletions and rollouts; `python -m audit changes` does, on one machine.

## Power loss during operations

    python -m audit prepare runs/fleet --hosts A,B,C
    python -m audit shard runs/fleet --host-index I --seed N --output DATA/shard

Nine nodes on three machines had rounds of 2 s, and were scored in every round. A machine's programs were started again about 10 to 25 s
after its loss. The three histories were checked together.

| commit, seed | a machine lost power during | checks | observations |
| --- | --- | --- | --- |
| 4b0eef4, 301 | a deletion, a rollout's installation, an unpin, a promotion and a revocation, and just before a pin | All but `progress` pass. The largest drop is 2.0, and agreement took 8.3 rounds of 19.4. | 14,591 of acknowledged samples; 85,054 requests |
| cfc0f0a, 302 | a rollout's installation and a restore | All but `progress` pass. The largest drop is 1.8, and agreement took 2.3 rounds. | 10,080; 82,204 |

The second run was to have two more losses, which the machines' controller refused while it was busy. `progress` allows 2.5 rounds without a commit.

| failure | cause | state |
| --- | --- | --- |
| Seed 301: the revoked node made no commit for 6 rounds after its start. The check counts 4.3. | Its disk was outdated, and no neighbour accepted it. A first commit waits for a neighbour's time until the timeout, and no further round trains until then. By the code, any node that starts late and cut off does the same. | Open. The wait to answer is documented, but the manual also says that the node trains meanwhile. |
| Seed 302: a node that had restarted into a rollout kept one round for 2.6 rounds, and was then wiped. | Its first job, which fits two candidates, had not ended 3.7 rounds after its first answer. Another node was restarting on that machine. It answered from RETAINED throughout. | Open. Why the job took over 7 s is not known. |

## The manual

`sheafmesh demo` on 2 cores passed in 124 s at 90631c5, and in 151 s at 6bba69b, where the other cores were busy.

At 6bba69b every code block of the pages for operators ran; `models promote` answers 409 without a rollout, as documented. `simulate`, `report`,
`fault_seeds.py`, `long_faults.py --no-faults`, `prediction_latency.py` and `reading_privacy` ran in reduced form. `failing_links.py` and one day-long
schedule of `long_faults.py` started, but outlasted timeouts of 150 and 400 s. The systemd installation, the ray tracer and the ResNet example were not run.
