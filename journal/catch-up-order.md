# A catch-up in the order of activations

**After an outage within the delay, the holders now agree throughout. Beyond it they take about 6 rounds in place of 10, which still misses the 4.**
All figures are of the production engine without training, with full delays from a log's first entries on.

## Problem

A suburb that was cut off for 8 rounds [missed activations](bugs/busy-relay-misses-activations.md) on half of the seeds, and a full-size district [was too slow](local-heals.md#the-result).
Both were put down to the relays' budgets. Traces of single heals showed mostly waste and stalls.

| cause | rule |
| --- | --- |
| A relay asked for a snapshot after 8 missed entries, although its holders would replay. That took the budget, and shortened the delay of those holders. | Entries that are not active do not count toward a snapshot, at relays or holders. |
| While a source waited for its budget, each child repeated its request and changed its source every 0.015 round. A relay got over 100 in a round. | From the third request on, they follow the polls' grid, and slow down to four in a round. |
| New heads took half of the bytes, although they become active last | A lagging node takes every third head. |
| An entry that was still arriving counted as due, and overtook earlier ones | Its activation is estimated from its predecessor. |
| Sources rotated blindly. Requests went round cycles of relays while a bridge's end had all entries and was idle. | A stalled node asks who has the entry. Otherwise it uses only upstream neighbours, unless all their links work one way. |
| The small entries after a hub's snapshot gave the size of those before it, so leaves chose a replay of twice the bytes | They no longer do. |

## Each change's gain

`stream-partition`, with its suburb cut off for 8 rounds. The seeds from 101 on tuned. Differences of three seeds are noise.

| change, with those above it | seeds that agree within 4 rounds | differing copies, summed over the rounds and seeds |
| --- | --- | --- |
| None | 11 of 24 | 92 |
| No snapshot by relays | 10 of 18 | 43 |
| Slower requests | 12 of 18 | 30 to 65 |
| The same, with the cut 6 rounds earlier, as in the rows below | 17 of 24 | 26 |
| Every third head | 20 of 24 | 9 |
| The order of arriving entries, and fewer snapshots by holders | 21 of 24 | 10 |
| **All, on the fresh seeds 201 to 212, and with later changes of the flood on 301 to 312** | **24 of 24** | **0** |

After 14 rounds, all holders agree after 6.3 rounds in the mean, from 9.8 on other seeds, and within 4 on 3 of 12 fresh seeds, from none. They then lack up to six active entries of 1,700 bytes in each of four logs, so the budget does limit them.

## A district

In `city-12000-streams` at full size, seed 9401, the west was cut off in rounds 11 to 25. That took 45 minutes on six shared cores.

| steps in a round | camera | lidar | position | radar | all |
| --- | --- | --- | --- | --- | --- |
| Rounds 5 to 10 | 0.83 | 0.50 | 0.83 | 0.83 | 3.0 |
| In the partition | 0.73 | 0.73 | 0.80 | 0.73 | 3.0 |
| In the 14 rounds after it | 0.64 | 0.71 | 0.79 | 0.79 | 2.9 |

Factors had 791 to 800 bytes throughout. One step more or less changes a cell of the first row by a fifth. The district served the majority's weights at the heal, and 99% had caught up after 4 rounds.
**That heal was easy:** the buses moved in round 20, and the district probably caught up from them. Logs with fewer steps also leave a shorter backlog.

So we also ran a district without buses, 15 entries of 980 bytes behind a city that takes a step in every round, with a fork of its own.

| nodes; bridges | holders that serve the city's entry, after 9; 12 rounds | the median holder's newest entry after 10 rounds, of 34, in the two logs without a snapshot |
| --- | --- | --- |
| 200; 4, seeds 2 and 3 | 97 to 100%; 100% | |
| 1,500; 6, seed 21, before these changes | 30%; 42% | 16 and 15 |
| The same, after them | 48%; 55% | 20 and 20; the third has 23 |

**The full district misses the 12 rounds there.** Its ten busiest nodes send 11 kB of backlog and 4 of heads, and about 14 of everything else. The rate is under two entries a round, and one hop with many children limits all nodes behind it.
With 200 nodes, every third head raised the share after 8 rounds from 38 and 54% to 97 and 80%. Queries twice a round, in place of four times, were slower on one of three seeds, and about level on the others.

## The checks of the fourth promise

`python -m benchmarks.partition_promise` runs both checkers without references. With `--random-updates`, whole nodes run without training, so any two entries differ more than trained ones do.

| scenario | seeds | mode | result |
| --- | --- | --- | --- |
| `stream-partition` | 9220; 9221 to 9224 | Trained; random updates | Both pass |
| `stream-valley` | 9230; 9231 to 9234 | The same | Both pass |
| The same on 12 real processes | 9211 | Trained, before the flood's last changes | No violation |
| `valley` | 9201 to 9203 | Trained, before those changes | `reconvergence` passes, in 34, 54 and 39 rounds of 54, 65 and 55. **`agreement` fails on 9203,** in rounds 22 to 24 |
| `valley` | 9101 to 9103 | Random updates | `agreement` passes. **`reconvergence` fails on 9101 and 9102,** which had healed after 17 and 24 rounds |
| `city-1000-partition` | | | Not run |
| The fault search | 60 from 410000 | Trained, with operations and `--early-delay`, before the flood's last changes | All pass |
| The same | 750 between 420000 and 421399 | Random updates, no operations; about half with `--early-delay` | **[10 fail](bugs/fault-seeds-without-training.md)** |

On seed 9203, the far side of a young log waited for the winner's entries, and one holder had left the losing branch an entry before the others. The backlog had stalled at a link that worked one way, which the detour now avoids. At bfc9cc1b that seed still fails, in round 21 alone: the gateway follows the winning head a round before its neighbours, so it lacks their last entry, and the winner's entries do not arrive. Seeds 9101 and 9102 pass there.
The far side of `valley` lags by 5 to 12 entries for good, and sometimes by more than the delay. In four seeds of the engine, 41 of 164 late rounds had differing copies, from 49. A probe at the bound can fall in one.

Nightfall, seed 601, scores 78, 94 and 98 points after 30, 40 and 50 rounds, and 27, 79 and 86 on the node without labels. That is at least release 0.5.0's ten rounds earlier.

**The delay can cost `label-stream` its target.** Seed 8102 reaches 90% of the gap in round 23 without a delay. With it, the share falls back to about 90% while the served entry lags, and the report counts 45 rounds.

## The checks of the release

All are simulated, on fresh seeds.

| scenario | seeds | commit | training | result |
| --- | --- | --- | --- | --- |
| `stream-valley` | 9511 to 9515 | 2078cd69 | Yes | Both checkers pass. The heals take 6 to 26 rounds, with bounds of 29 to 44. |
| `stream-partition` | 9521 to 9525 | 2078cd69 | Yes | Both pass; 5 to 10 rounds, with bounds of 24 to 29. |
| `valley` | 9531 to 9535 | 2078cd69 | Yes | `reconvergence` passes; 34 to 44 rounds, with bounds of 41 to 56. **`agreement` fails on 9531, 9533 and 9534,** with 5, 17 and 15 findings in rounds 8 to 29. |
| `city-1000-partition` | 9301, up to round 104 | bfc9cc1b | No | Both pass. All copies agree from 16 rounds after the heal on, with a bound of 43. |
| The fault search | 200 of the range from 460000; 125 from 470000, 471000 and 472000 with `--early-delay` | 2078cd69 | Yes | **460089 and 472000 fail.** |
| The same | 110 from 450000 | 28a1ee76 | Yes | All pass. |
| The same | 300 of the range from 440000, with `--early-delay` | 476e3046 | Yes | **440148, 440240 and 440265 fail.** |
| The same | 300 from 430000, with `--early-delay`; 90 of the range from 431000 | 476e3046; 28a1ee76 | No | All pass. |

[The bug file](bugs/fault-seeds-without-training.md#what-remains) has the failed seeds' causes. The searches that we stopped early ran their longest schedules first.

All of `valley`'s findings are in young logs, whose entries have no delay. In the cases that we read, the holders behind the failing links have forked and then wait for the winner's entries or snapshot.
They stop at different entries of their own branches, and do not fetch each other's meanwhile. A fix must fetch entries of a branch that has lost, which is not built.

With training, the city took 3.2 core-minutes a round, so we stopped seed 9501 after 13 rounds. Without, it takes about one. The engine did not run at 12,000 nodes with 5M.
