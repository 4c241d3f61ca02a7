# The budgets of a city's trunk

**In a square of 2,800 nodes with 0.1M parameters, 38% of the members' sums now count, from 27%.** At full size it is 25 to 39%, from 20 to 25%. That does not reach the target of 90% of the gap.

## Problem

With 32,000 bytes a round, three quarters of the sums [missed their step](full-size.md#with-01m-parameters). All figures here are from the production engine without training, unless stated:

    python -m benchmarks.log_protocol benchmarks/protocol_model/square.toml --engine-only --privacy --count-messages --node-count 1400 --rounds 12 --seed 1

*Counted* is the fraction of the members whose sums are in the step after their own entry, from round 5 on. One run has about 27 steps, and its noise is 0.05. Seeds 1 and 2 tuned.

The budget was the cause. With the same code and 1,400 nodes, 32,000 bytes counted 0.47, 42,000 counted 0.70 and 64,000 counted 0.77.

## The least that a relay needs

A relay on all four trunks, with two children in each and seven links, sends for each log two pushes, two announcements, two grants, one offer and one sum.
The other columns are the nodes above 85% of their budget, in the square of 2,800 (seed 11).

| kB a round; messages | the least | before | after |
| --- | --- | --- | --- |
| Entries | 8.1; 8 | 7.1; 7 | 7.7; 8 |
| Chunks of sums | 3.8; 4 | 5.8; 8 | 8.0; 11 |
| Headers of datagrams | 3.0; 39 | 8.8; 112 | 7.7; 99 |
| Announcements | 1.1; 16 | 1.7; 26 | 1.4; 21 |
| Requests and queries for entries | 0.1; 4 | 1.0; 42 | 0.3; 13 |
| Offers, grants and releases | 0.3; 12 | 0.8; 32 | 1.0; 40 |
| Routes and queries for them | 0 | 0.4; 11 | 0.3; 9 |
| Projections | 0 | 2.4; 5 | 1.4; 3 |
| Readiness reports | 0.6; 7 | 0.6; 7 | 0.6; 7 |
| Such nodes | | 133 | 80 |
| The mean node: kB; datagrams | | 16.0; 57 | 14.6; 47 |

The least is 17 kB. The rest is mostly repair: a link in fourteen fails or loses the datagram, and each late sum costs every relay above it an offer, a grant and a chunk.
**Wrong guess: that most of those datagrams could go.** A saturated relay spends each byte that it saves on further sums.

## Changes

| change | reason | its own evidence |
| --- | --- | --- |
| A subscription moves whole to a successor's term | Seven of its eight keys stayed in the old term. Relays asked each other for those entries, which never exist, for rounds after each handover. | 8 requests a node and round, from 14. Counted 0.46, from 0.44. |
| A sampled cohort's entries are at least 1.02 rounds apart | After a late step, the next one started with the round, so one budget window held two steps. That made the next step late too. | 0.58, from 0.46. The final build has 0.60 with it and 0.52 without, at the same time for a step. |
| Spare time is spread over the hops, and late sums leave half as often | A repaired sum can meet the first sum of a relay farther up. | 0.60 with it and 0.55 without; 4.3 offers a node and round against 4.8. A slot above 0.86 round has no spare time, as in half of the steps at full size. |
| A further sum needs less headroom the heavier it is | A fifth of the members were dropped at relays that kept their reserve free. | With all other changes, 9 to 10% are. Not measured alone. |
| A sum goes to the closest announcer, not to the first | The first may be busy, or have a slow uplink. | Paths are 3 to 6% shorter. With 5M parameters 0.75, from 0.71. |
| A busy relay omits projections for three rounds | Without them it was no longer busy, so it sent them all in every other round. | 1 kB less on saturated relays. No gain in counted was seen. |
| Frames of all classes share datagrams | A subscription follows its sum to the same peer. | Too small to see. |

| counted; contributors; seconds a step | before | after |
| --- | --- | --- |
| 1,400 nodes, seed 1 | 0.39; 99; 11.3 | 0.60; 141; 10.4 |
| Seed 2 | 0.36; 98; 10.8 | 0.41; 117; 11.8 |
| Seed 12, fresh | 0.35; 94; 11.3 | 0.59; 147; 10.4 |
| 2,800 nodes and 15 rounds, seed 11, fresh | 0.27; 99; 12.2 | 0.38; 117; 11.8 |
| `district`, seeds 1 to 3: the weight that is on time | 0.68, 0.92, 0.84 | 0.72, 0.85, 0.86 |

## What failed

| seed 1 or 2 | result |
| --- | --- |
| Only subtrees with 4% of the holders are pushed without admission, which needs 27% of the budget free | Saturated relays sent as many entries, and the flood took 3.5 s in place of 2.0. Children ask until they are admitted. |
| The same with 2%, and the usual reserve | 0.53 against 0.61. |
| A node waits 0.1 s for a source that is not busy | 9% fewer duplicate chunks, and 0.54 against 0.61. |
| Finer sums leave 40% of the budget free, not 25% | 0.52 against 0.41, but the quantisation noise rises from 50 to 71% of a sum's power. That is estimated, at 11% for each encoding with two bits a value. |
| Steps of at least 1.25 rounds | 173 contributors against 117, in 9% fewer steps. In lockstep those two are worth about the same. |
| With those steps, factors of 1,180 or 1,560 bytes in place of 850 | 108 and 58 contributors against 173, and steps are 4 to 9% longer. |
| A node sends as soon as all its children have, before its deadline | 0.44 with and without, at 2,800 nodes on top of the first item under Open. |
| Later first sums and half as many late ones when the step has no spare time | With 5M parameters, 0.59 against 0.68. |

## Not built

- **A shorter header.** Implicit boot ids and a shorter time would save 15 of 76 bytes, or 5% of a saturated relay's budget. The checkers could then no longer open a captured datagram alone.
- **Sums without an offer.** The offer finds a failed link before the deadline, and the average path has more than one. A further sum could reuse the route, but would still need an acknowledgement.

## A hop's latency

With 5M parameters and 700 nodes, an entry takes 1.5 s to the mean holder: 16.5 pushes of 67 ms, and 1.9 requested hops of 200 ms. Those are about as many as the links that fail.
So even free requests would save 0.25 s of a step of 10 to 12 s. Announcing to all neighbours at once shortened those hops to 180 ms, but made 2.7 of them. It was not kept.

## A node's CPU

Fifty real processes with 0.1M parameters took 217 ms for a round: 134 in training, 66 on the event loop, and 17 on other threads.
The event loop makes about 40,000 calls a round, and no function has 2% of its time by itself. In the simulator, the same protocol takes about 19 ms; the rest is probably cold caches, system calls and HTTP.
Training has no hot spot either. Its largest parts are the kernel heads, with about 12%, and the refits of earlier models, with 14 to 25%.
Each saving that we found was worth about 1%, and none was kept. A faster cipher library would save 0.4 ms, and take 8 MB.

## Open

- **A holder that is no member delays its survey for an update that it will not have,** so that survey travels alone. Skipping the wait in a sampled cohort is one condition in `Echo._get_due_time`.
  It counted 0.44 against 0.38 at 2,800 nodes (seed 11), with 6% fewer datagrams, and 0.58 against 0.59 at 1,400 (seed 12). It came after the runs at full size, and was not kept.
- With 5M parameters no budget binds, and each hop still loses 1.5% of the members, to outages and to repairs that outlast the step. With 0.1M it is 2.2 to 2.6%. So fewer hops would gain the most.
- In a log's first ten steps, the cohort has 300 to 450 members and about half of their weight is expected. The quorum is then met with a quarter of them.
- Quantising a sum again at each merge adds about half of its power as noise with 0.1M parameters, and a sixth with 5M. One grid for all sums would avoid that where their sizes may grow.
