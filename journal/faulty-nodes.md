# Faulty nodes

## Problem

In release 0.4.0, a sequencer with a wrong matrix product took seven healthy nodes from 91 to 74 points, and they stayed there after its
revocation. Each assumed that its own replay was wrong, and adopted the sequencer's snapshot. In lockstep, one holder with updates scaled
by -10 cost 52 others 55 points. [docs/design/fault-detection.md](../docs/design/fault-detection.md) has the rules and the present figures.

## Refuse, vote or clip

These are the healthy holders' losses in points, in lockstep on the district's 52 radar holders, with each defence alone (means of three seeds).

| fault | none | clip to twice the usual size | refuse | vote |
| --- | --- | --- | --- | --- |
| one holder, large random updates | 8.7 | 2.3 | 0.5 | 4.2 |
| one holder, factor -10 | 54.8 | 26.2 | 0.5 | 3.8 |
| one holder, factor -1 | 5.4 | 5.2 | 5.3 | 3.5 |
| a fifth overstate their weight | 7.5 | 2.5 | 0.8 | 3.5 |
| one relay, factor -10 | 44.2 | 21.3 | -0.2 | 1.6 |

A clipped wrong sum keeps pulling, so receivers refuse. Refusal misses a negated update, and votes act only after the damage. Four sites
reverted falsely 5 to 19 times in 150 rounds, so votes need 12 holders, and most small fleets have none. A node's checks of its own results fill both gaps: a
defect rarely corrupts a result and its check alike. In the simulated district they found every faulty node before any hop refused a sum or any vote passed.

## False findings

The first version treated statistics as proofs. Each of these quarantined or reverted healthy nodes, or could have.

**Harmful updates.** Four updates in six rounds that were worse than their negation meant a quarantine. Two healthy nodes with a frozen backbone met that
at times. Their weights were constant, so one unlucky update repeated. Steps have a fixed norm, and these are the fractions of healthy
updates that were worse by two standard errors (four nodes, 60 rounds, one seed):

| fleet | than the start | than the negated update |
| --- | --- | --- |
| positions, 70 rows a node | 78% | 0% |
| positions, 450 rows a node | 57% | 2% |
| `district`, first 23 rounds | 0% | 0% |

So no comparison at full length is a proof. A check of the backward pass by finite differences would be one, but it misses faults in the optimizer. Backtracking covers
both, and costs nothing until an update is harmful. The check also runs in training mode with shared dropout, and without the changes of running
statistics, so that it measures the loss that the steps lower.

**Sizes.** A large holder takes up to 20 steps and a small one 4, so a correct update could exceed 4 times the fleet's usual size. Senders now scale theirs into range.

**Complaints.** Three refusals by one neighbour quarantined a node, so one faulty receiver could silence all its children. It now takes two neighbours.

**Weights.** A holder that downloaded a wrong snapshot counted as faulty. It now needs an earlier confirmed digest, and a second replay that fails.

**Votes.** In fault-free seed 1007, a holder with up to 900 labels joined 13 with 60 to 150. Eleven of them got 7 to 21% worse on their own, memorised, rows, while the
new one's error fell by 57%. That reverted the log. A revert now also needs a rise in the geometric mean over all labels.

With 10% for that rise, one of the 120 fleets of seeds 2000 to 2119 still reverted, and none had a quarantine or a refusal. In seed 2089, 16 small holders got 10.4% worse
when a partition cut off the large one. The limit is now 25%, with which seeds 2089 and 2120 have no finding. The other 119 were not repeated. The
cost is that a slower harm is left to the operator's order.

**A wrong guess.** Votes seemed too weak to revert 14 holders. In fact the builder computed an entry's checks and did not store them, so no vote had ever run.

## Deletion counts

No hop checked a survey's deleted labels or its holders' reports, although a deleted weight restarts the schedule and erases weights. They now have the same
limits as stored labels. A wrong count within those limits is a deletion that the holder could have made, and is believed.

## Two holders

Two different digests have no majority. Following the sequencer is the original bug, and stopping the log would let one faulty node stop the other. So both keep their
weights. A fault that began after the last snapshot makes its node's repeated replay differ from its own first one, which names it. A node that has always been
wrong is consistent, and only the dispute is reported.

## Fault seeds

Drawing `faulty_compute` with a probability changed the schedules of seeds that regression tests name. Only seeds of 8 modulo 9 have it, and none of those was named.

## Cost

With the checks off, `district` has the same scores at rounds 7 and 8 (seed 201). At 5a19e9b5 it reached its target in 13, 12 and 12 rounds (seeds 201 to 203),
against 12, 11 and 11 under 0.4.0. The cause of that round is not known.

## The search on fresh seeds

The seeds count up from 900000. None of these commits has the new routes for sums.

| commit | seeds | failures |
| --- | --- | --- |
| 474133de | 102 | none |
| af504a8f, and 11 seeds on a draft of it | 71 | none |
| a draft of 1e77debe | 67 | 900236: [a joining node never answered](bugs/one-way-link-blocks-joining-node.md) |
| 19f25ab0 | 43 | 900279: a false `double_count`, since the checker did not reassemble fragments |

Both failures are fixed. A seed takes about 35 core-seconds. In a profile of two seeds, training took 46%, the scores of every round 30%, and the
requests 12%. The only clear waste is that a score and a request each build the model's modules, for at most 8%. Tuning the garbage collector and the allocator gained nothing.

## Faulty sequencers and relays

These are the healthy nodes' losses in the simulated `district`. Seeds 701 to 703 ran at a5e00e82, and the two that had been worst at 5c8ab9ea. No healthy node was quarantined.

| case | 701 | 702 | 703 | 311 | 312 |
| --- | --- | --- | --- | --- | --- |
| `relays` | 0.57 | 0.36 | 0.57 | | |
| `sequencers` | 0.53 | 0.60 | 0.69 | 0.52 | 1.21 |
| `sequencers`, which keep contributing | 0.57 | 0.49 | 0.23 | | 0.75 |

Sequencers are rooftops, and a quarantine took their labels from the log although their updates and sums were right. Those have checks of their own, so a node whose
only proved fault is `wrong_step` now contributes and votes. Any other proved fault ends that. The last row is 5c8ab9ea with that change alone. For 701 to 703 it is
compared with the fault-free runs of a5e00e82, so those three also include the two commits between. The remaining loss was not analysed.

## Open

[The release checks](release-0.5.0.md#faulty-nodes) have later figures for the first two. Seed 90517 has since been fixed.

- **A faulty rooftop once cost over 1 point:** 1.26 on seed 312 (19f25ab0). A quarantine for wrong sums also withholds
  the node's updates, even if those are right. With only wrong updates (factor 30), that rooftop cost 0.53.
- **Real processes have no valid figure on fresh seeds.** Seed 314 lost 1.7 points with 5% faulty and 2.2 with a rooftop (06cce190). But the three districts shared six cores with other
  runs, and the fault-free one scored only 68, with 106 violations of `availability`. Overload is the likely cause, and is not confirmed. An earlier run of seed 201 lost 0.56.
- **Fault seed 90517, which a test names, fails `reconvergence`:** 0.074 at the bound after a one-way link. It passes at cda00780 and fails at 21a45b8f. The cause is unknown.
- The four alert rules have not run in Prometheus.

A holder verifies its update on the steps' thread, and skips the passes while a step is in progress. So an encoder whose steps always outlast the round gets only the check of its norm.
