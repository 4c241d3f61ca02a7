# Checking the promises from outside the nodes

## Problem

The same checkers must judge a simulation in one process and 12,000 processes on 50 hosts, one of which loses power.
A packet record of that run would be about 35 GB (12,000 nodes x 150 rounds x 20 kB), and its checkpoints of every fifth
round about 70 GB. The goal for the whole record was 40 MB, which is 22 bytes per node and round.

## Decision: reduce on the host, but only into forms that merge

| option | why not, or the result |
| --- | --- |
| Store everything and check afterwards | Three orders of magnitude too large. |
| Check everything online and store only findings | A recorder dies with its host, so the check that matters most, acknowledged samples and reported rounds across a power loss, would have no memory. It also needs one process to see a node's packets, requests and disk. |
| Store mergeable summaries; check online only what cannot be summarised | Chosen. |

What each promise became:

- **Rollback.** Per node and round, the minimum reply by time of request and the maximum by time of reply. Within one
  recorder an exact check also runs, which does not compare overlapping requests.
- **A restart hides a rollback.** A restarted node jumps to the fleet's round, so its replies look fine even if its
  commits were never written. The checker therefore also compares the checkpoint at each restart with the last reply.
- **Lost samples.** Ranges of sample numbers, not ids.
- **Ordering.** Checked online from the applied-update table. That table is the node's own word, so one bit per link
  and round says that the link delivered a fresh datagram. The planted bug that relabels old updates passes the table
  check and fails this one.
- **Latency.** Counts by node, 1/64 round and 4.4% bin. Histograms per group would be smaller, but the load generator
  does not know when a node is down, so requests could not be excused afterwards.

`benchmarks/record_size.py scenarios/city-12000.toml` (no nodes run; random observations at the scenario's rates;
50 hosts, 150 rounds) gives 29.8 MB. From a tenth of the hosts, compressed table by table:

| content | MB |
| --- | --- |
| probe summaries | 8.3 |
| bytes sent | 6.2 |
| reported rounds | 3.6 |
| requests | 2.7 |
| applied bits, delivered bits | 2.5, 1.8 |
| status for the map | 1.7 |
| acknowledgements | 0.6 |

Merging, checking and drawing it took 30 s and 1.7 GB. The page is 2.9 MB, and Chromium redraws its map in 76 ms. The
machine had a load of 70 or more on 32 cores. A real 100-process, 150-round cluster wrote 3.0 MB.

## Disagreement: a wrong first estimate

Disagreement needs the fleet's mean output, so each scorer stores the mean output and the scatter of each group. The
first version assumed one scorer and one group per host, and cut the probes from 64 to 16 in large fleets. But a host
has two scorers, each with nodes of several groups: about 56 MB by calculation. Now all fleets use 64 probes, and large
ones store a random projection of the mean (64 values above 2,000 nodes). The spread in the denominator comes from exact
norms, so equal copies still give exactly 0, and the projection's error is relative to the disagreement itself.

## Privacy: finding a head under an unknown scale

Searching for exact bytes finds float32 and float16 copies and nothing quantised. Correlating every payload window with
every secret costs gigaflops per node and round. The pattern of increases among 25 consecutive values does not depend on
scale or offset, so it serves as a hash key, and only hits are correlated.

Secrets hidden in random bytes (100 synthetic readings per sensor, 50 Gaussian 32 x 49 heads), share found:

| encoding | camera | lidar | radar | position | head |
| --- | --- | --- | --- | --- | --- |
| float32 | 100% | 100% | 100% | 99% | 100% |
| float16 | 100% | 100% | 100% | 100% | 100% |
| scaled float32, uint8 | 100% | 100% | 100% | 0 | 100% |
| int8 | 100% | 99% | 100% | 0 | 100% |
| int4 | 0 | 0 | 0 | 0 | 100% |

The zeros are deliberate. A position has 12 values, too few to tell from chance. A first layer's gradient is a sum of
samples, so a threshold low enough for 4-bit samples could flag honest updates. A head needs more than half of its rows
to match, because a projection of a nearly rank-1 head resembles each row. There was no false alarm in 10 MB of random
payloads, nor in 77,000 datagrams of three 100-node runs with both engines.

The search costs 75 ms per node and round. Searching every node in every round would be about 1,100 core-seconds for
100 nodes and 150 rounds, more than the whole simulation (790), so 20 nodes take turns at every fifth round: 45 s.
Scoring takes another 83 s, and probes 0.5 s (`all-faults`, simulated, 0.1M parameters, on a busy machine).

## References between trainings

With arriving samples, exact references at all 30 scored rounds would take 30 trainings. They are interpolated instead.
On `district` (seed 0), trained at rounds 5 and 150, round 75 is 61.7 and 83.2 by interpolation, and 61.6 and 83.9
exactly (local, central). That error flatters the gap closed by about 3% of the gap in mid-run, so the deadline round
now gets its own training. `rounds_to_target` can still be a little early in such scenarios.

## What the checkers found

The first runs of the `log` engine passed eight checkers and failed `reconvergence`: 50 rounds after a single bridge
healed, 40 of 92 nodes were out of sync and disagreement was 0.59. The bridge node had the snapshot and was sending
17 kB of it a round. The relays behind it dropped their partial downloads whenever a requester tried another source,
and began again at the first chunk. Gossip, before it was tuned, failed the same checker with four nodes.

With partial downloads kept, the same scenario (seed 101) healed in 30 rounds, which the checker still failed against a
bound of 24.

Two errors were the checker's own. A `join` seemed to heal in 0 rounds, because the new nodes had no copy to probe yet;
agreement now counts from two rounds after such a heal. And a disk restored from an old copy was blamed on an earlier
wipe whose bound had not passed; it is now a heal with a bound of its own.

## Mutation review of loosened unit tests

Each loosened test was run against a planted bug in the behaviour that it names.

| test, and how it was loosened | planted bug | result |
| --- | --- | --- |
| Planted rotation: 6 of the map's 12 rows | The other 6 rows negated | Passed. It now compares all rows. |
| Sector coverage: at least 15% of scenes, from 20% | A margin of 3.2 half-widths | Passed. 20% is restored; the true share is 30%. |
| Sheaf state: 350 bytes a link, from 300 | No limit on links; the state stored twice | Found; kept. |
| Ranks grow: at 300 and 700 bytes | Equal ranks for all matrices | Found; kept. |
| 100 hops: with fine sums | No dither; fine sums of 1.2 times the bytes | Found; kept. With coarse sums only, the norm limit refuses hop 70. |
| Drift, a repeated scene: labels within one beam of it exempt | A change prior of e^30 | Passed. The exemption now holds only for 40 copies, where old labels at the beam boundary do move. |
| Step norm: a limit of 8, from 4 | A limit of 12 | Passed, since the test's step had norm 100. It now has norm 9, and a step at rank 125 must be accepted, which a limit of 3 refuses. |

Of 16 further bugs planted in storage, the HTTP API and the report, 7 passed the tests of their package: unsynced
transactions, a missing record, a missing sample, the limits on large bodies and on pending writes, a changed beam count,
and a node that never started. Each now has a test.

## Exemptions that were wider than the promises

| checker | before | now | test |
| --- | --- | --- | --- |
| `availability`, and the log's credit invariant | Imported the node's own readiness timeout, so a longer timeout loosened the check. | They state the documented 6 rounds. | |
| Catch-up | Every heal in the fleet and every resumption granted another bound of refusals. | One bound in total for each start. | `test_a_heal_does_not_renew_the_bound` |
| Catch-up | Its end was seen only in two of five rounds. | Every change of the sync flag is recorded. | `test_being_in_sync_for_one_round_ends_the_catch_up` |
| Outdated disk | A clock step at any time made every restart outdated. | Only one that begins before the start's timeout ends. | `test_a_much_later_clock_step_...` |
| `fault_within_bound` | A fault anywhere explained a late refusal. | Only one after the boot, on a path to another holder. | `test_fault_limits.py` |
| `reconvergence` | Agreement counted while the healed nodes were down again. | Consecutive agreeing probes must have included every healed node. | `test_agreement_while_the_healed_nodes_are_down_again_...` |
| Fault seeds | Even seeds ran without privacy, since small holders send no sums. | Default settings. Half of the fleets have nodes with up to 600 labels. | |

A second period of refusals stays exempt within the one bound. A wiped node that served alone after its timeout must
refuse again when it reaches the fleet, or it would break `regression`. A node that is killed while it catches up gets a
new bound with its new start. The first 160 seeds passed under the narrower rules.

Scoring every round up to 30 costs no extra reference training without arrivals. With them, the first training moves from
round 5 to round 1. Above 2,000 nodes those rounds read only the 200 scored nodes.
