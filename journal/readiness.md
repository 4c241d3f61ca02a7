# Readiness after a start

**Problem.** A wiped, restored or new node was ready after its first commit and scored 36 to 60 points in place of 88.
Two wiped neighbours behind a partition elected one of themselves and reported `encoders_in_sync: true`. A wiped node with
a 1970 clock served round 0 if no hello fell into the 0.7 round for which it listened.

The hard part is that a new fleet, a fleet after a power cut and a wiped district all look alike from one node: its
neighbours are starting too, and nobody is ahead. The first two must start quickly and the third must wait.

| option | outcome |
| --- | --- |
| Ready when the engine is in sync. | Not built: that is the wiped pair's fault. A node is in sync with the log that it has just started. |
| Ready when a neighbour is ready. | Not built: it takes a round per hop in a wiped district, and a ready neighbour without the sensor proves nothing. |
| A flag in each entry, inherited from the first. | Not built: exact for empty disks, but it says nothing of outdated ones. |
| Hop counts to the nearest ready holder. | Not built: they count to infinity when that holder dies, and meanwhile claim that it is there. |
| Attestations and a connected radius (chosen). | A round number cannot advance without its source, and a radius cannot pass a link that is down, however slowly either spreads. About 30 bytes per hello. |

| parameter | value | reason |
| --- | --- | --- |
| `max_downtime_rounds` | 4 | A restart one round after a kill is up to 3 rounds past its last commit. An empty disk is the same rule at the epoch. |
| `process_start_seconds` | 5 | Importing PyTorch takes seconds, which is several rounds in a fleet with short ones. |
| `timeout_rounds` | 6 | One silent round, a handshake, and four hellos that may be lost. It is half of the smallest bound, which leaves time for the catch-up. |
| `settling_rounds` | 1.5 | A restarted holder announces its stored log up to 1.3 rounds after its link is up. |
| `MAX_RADIUS_HOPS` | 12 | Each hop is one short datagram per link, sent only while a node waits. |
| `min_fleet_holder_count`, `min_fleet_entry_count` | 16, 64 | A large fleet always has a peer that never started. Such a log has converged on its own data, so little is lost if it is not the fleet's. Not tuned. |

Two of three enrolled nodes that start long after the epoch are in exactly the state of the wiped pair. They serve after
the timeout and stay out of sync until the third starts or is removed. We found no evidence that separates the two cases.

A wiped node that has timed out stops serving again when it reaches the fleet. Otherwise it would say that it is ready
with an encoder that it knows to be worse. A node with an outdated disk does not, because its model is what it served before.

| finding of the fault search | outcome |
| --- | --- |
| Seed 766: an attestation came over a one-way link, and a joining node waited for ever for a log that it could not fetch. | A report goes only to a peer that its sender hears, and a radius expires with its report. |
| Long seed 33: a wiped pair stayed ready for 4 rounds after the rest returned from an outage, because outdated holders attested nothing. | They make unverified attestations, which keep empty nodes waiting and verify nobody. |
| Seeds 518, 575: several nodes boot with the same fast clock, mesh time jumps, and a correct node's disk is then outdated. | The node cannot tell this from a restored disk with a restored clock, so it waits. The checker judges a disk's age by every clock of the scenario. |
| Seeds 1996, 2833, 2917: with 30% loss and outages, a catch-up outlasts the bound. | An outdated node then serves what it served before. An empty one has nothing worth serving and waits; the search counts that under `fault_within_bound`. |
| Seed 2078: two neighbours lost their disks, one with a clock an hour slow. The earlier clock won, and the correct node went back to round 5. Answering at once had hidden this. | A clock that had to be raised to the durable round or the epoch says so in its datagrams, and loses every conflict with a later one. |
| Seeds 5440, 6074: a node that had served for 10 rounds confirmed its clock against a fast one, and refused for a round. It had also called itself in sync over a link on which it could exchange nothing. | A confirmation makes a disk outdated only before the timeout, and being in sync needs a confirmed clock. |
| Seeds 123, 436, 564: the disk fills between the boot and the first model. | The checker's exemption for a start on a full disk covers the catch-up. |

## A datagram's age

A restarted node behind a constant delay of 6 rounds took the delay for a clock error, set its clock back, and applied
updates 6 rounds old. No comparison of wall clocks can separate the two.

| option | outcome |
| --- | --- |
| Echo the last tick that was received, with the time for which it was held. | Not built: after a pause, one tick from the socket's backlog makes the peer refuse fresh datagrams. |
| Echo the best lower bound on the peer's clock, less 200 ppm (chosen). | 4 bytes per datagram. The bound exceeds the age by the shortest opposite delay. |

Only a datagram with a bound below one round confirms a clock. That replaced three rules for replayed and delayed times
in `mesh/clock.py`. Behind a longer round trip, a starting node exchanges nothing; entries would expire there anyway.

## The exceptions of the fault search

| limit | now | why it remains |
| --- | --- | --- |
| `waiting_for_epoch` | removed | The wait is part of a catch-up, and the checker bounds it. |
| `lost_disk_and_wrong_clock` | rarer | It needs a node that hears nobody until its timeout, a clock error below 4.5 rounds, or several nodes with one error. The node must then answer, and nothing but its clock numbers the answer. |
| `fault_within_bound` | kept | The bound is for usable links. No protocol agrees over a link that delivers nothing. |
| `entry_in_flight` | kept | Nodes commit at different instants, and a probe between two commits sees two entries. Switching models at the same instant needs an agreement on that instant over lossy links. |
| `engine_without_bound` | kept | `gossip` and `none` are baselines. |

The other limits in `docs/guarantees.md` that concern time follow from the same facts. A fast clock now reports future
rounds only after the timeout, where it did after 0.7 round. An empty node that is alone and up to 15 minutes before the
epoch still waits, because a fleet boots before its epoch. Two neighbours with the same clock error still corroborate
each other: if only a majority could confirm a clock, a leaf or a pair could never start. A start on a disk on which
every write fails still answers 503, for the reason in `round-clock.md`.

## A lost disk during a rollout

The audit saw a restored node refuse for 24 rounds against a bound of 20. On real cameras a wiped node refused for 21 against 18.

| cause | change | effect |
| --- | --- | --- |
| At the bound a restored node stopped awaiting the new log's evidence, but still awaited the log itself. | A frozen model serves from the bound on, while the catch-up continues. | At most the bound. |
| A wiped node awaited 90% of the retained encoders' evidence, which takes about 20 entries. Accuracy takes about 12. | It waits for the bound, and longer only below half of that. | Fault seed 2289 passes. |
| A restored node took the new log as soon as it had more evidence than the backup, although the pooled gain was -7. | Its own gain must then be at least 0. | It had lost 6.8 points. |
| A node that was catching up repeated its job without a commit while its samples arrived. | It commits, and only its readiness waits. | The stalls of 2.7 to 3.4 rounds are gone. |
| The first job of a rollout fits two candidates: 1.3 to 2 s on three sensors, even under a pin. | A frozen model is served after a commit of its round number, before any job. | 83 refused requests in one run, then none. |
| A wiped node's first heads on the fetched encoder scored up to 2.4 points below its second. | It becomes ready one commit after a jump that more than doubles the entry index. | The second heads are within 1.2 points of the earlier score in 4 wipes. |

**A wiped node cannot always keep both promises.** If the new encoder learns slowly or is worse, the node has nothing as good as
before to serve at the bound. On an overloaded machine it served 6.6 points lower for 15 rounds.

| option | why not |
| --- | --- |
| Wait until the pooled gain is above -2. | It took 35 rounds in that run. On 100 rows the gain's error is 4 points, so a third of the waits would never end. |
| Stop at the bound if no link has been down for 8 rounds. | Fault seeds 7538, 7673 and 7819 (3 of 900) refuse past the bound, since a one-unit encoder earns evidence slowly. This passed none of them, and served that encoder sooner in a test. They still fail. |
| Fetch the retained encoders from a neighbour. | It would keep both promises. But the node lacks their definition, so it would import a factory that a peer names. It also needs a second transfer protocol, and a rule against sending LOCAL weights. |

We first blamed the kernel heads for the audit's drops in a rollout. The scores by round showed a young log instead.

Open: a node whose job lasts several rounds is never in sync at its commit, so with an empty disk and a verified neighbour it never
becomes ready. We saw that once, with rounds of 0.25 s on an overloaded machine.
