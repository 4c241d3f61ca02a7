# A local fault stays local

**Problem.** At 12,000 real nodes, the heal of one district slowed all logs for 25 rounds: they skipped three rounds in four, their factors fell from 802 to 122 bytes, and
holders kept electing sequencers ([the run](where-the-time-goes.md)). The target: the majority keeps 90% of its steps and entry bytes during and after a partition of 15 rounds,
and 99% of the district agree within 12 rounds, or 45 with 5M parameters.

All figures are of the production engine without training (`benchmarks/log_protocol.py --engine-only`), on one seed each and on a busy machine. Seed 1 tuned, and 101 is reported.

## Causes

- **Counts that circulate.** `Request.lagging_count` added the counts of all open requests. Requests stay open for 8 rounds while routes change, so an earlier study saw 164 reported when no holder lagged.
  One saturated relay then passed the test that a tenth of the holders wait for it. That study's patch ignored the counts from 100 holders on.
- **The mean lag.** With that patch, factors at 1,500 nodes still fell to 353 bytes from round 67. We traced that in the code, and did not repeat the run. Once the mean lag exceeded 0.09 entries, which one partition
  or power cut causes for about a hundred entries, the step rate had the limit 0.324 x (40 / step)^4. That is first below 0.05 at step 64. A rate below 0.05 selected 22% of the greatest size, 364 bytes, which the coder fills to 353.
- **Repeated elections.** We reproduced them only in a variant that starved new entries at the relays behind a bridge. A node that gets no entry for 7 rounds lets its head expire. A holder then returns to its own branch, and elects at once.
  Skipped rounds left 3 of those 7 rounds for a late entry, and the real machines were saturated, so that is probably what happened. It is not proven. In the other runs, elections were those of single nodes behind links that had failed for 5 rounds, and of the sequencer's neighbours.

## The design

Both counts are deleted, with the limits on the rate and the freshness, the early snapshots, the deferred steps and the catch-up size. [Scheduled activation](scheduled-activation.md) keeps lagging holders in agreement.
A relay reports only what it sees on its own links: the number of its neighbours that wait while it is congested. The log yields if they are a tenth of its holders. No relay of a city has that many neighbours, so one rule covers every size.

We wanted to delete the skipped rounds too. A hub with 12 leaves and four sensors needs 38,400 bytes a round for the smallest entries and their messages, of a budget of 32,000, so it cannot heal without them.
Rounds until all leaves of a star agree, before the cohort's protocol:

| leaves x sensors | 5 x 4 | 8 x 4 | 12 x 4 | 8 x 1 | 12 x 1 | 16 x 1 | 16 x 1, in the first 24 steps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 14 | 22 | 38 | 20 | 29 | 39 | 43 |
| long steps only, at the hub's usual size | 17 | 28 | 41 | 26 | 34 | 46 | over 79 |
| and the smallest size | 16 | 25 | 41 | 21 | 30 | 40 | 55 |
| what the tests allow | 23 | 23 | 47 | 26 | 35 | 44 | 44 |

Four parts that we had deleted had to return, each as one rule, before the tests passed: a snapshot for a congested hub, an empty entry for that snapshot, its return to the anchor, and a lower size limit while a hub's leaves catch up.
Entries now regain their initial size as soon as the congestion ends, and not by 8% an entry.

**Unused reservations starved entries.** A hub's leaves lagged for 11 rounds, where their test allows 10. The first guess was that the lower size limit comes too late, but applying it earlier did not help, and failed two other hub tests.
The budget's window showed the cause. A backlog kept its 40% for two rounds after its last wait, so new entries waited with up to 45% of the budget unused, and became backlog in turn.
In a star of three, a sum's offer also reserved twice its size, and the hub sent no entry for two rounds with 3% of its budget in use.
Now only the least share of 14% outlasts a wait by more than 0.3 round, and an offer's headroom is not reserved. The hub tests have little margin: 0.5, 0.7 and 1.2 each fail one heal at the least budget (0.7 by one round), and from 1.0 on the leaves lag again. The heals below were measured before that.

## The result

**The 12,000 nodes were not run,** since each model takes about two core-hours. These are `city-12000-streams` scaled down, with privacy budgets, on seed 101, at 81101627. The west is cut off in rounds 11 to 25.
Steps and bytes are per round and of the majority's branch, as a fraction of those in rounds 5 to 10. The cells have the mean of the four logs, and the worst one.

| nodes, parameters | steps during; after | factor bytes during; after | rounds until 99% have caught up; serve identical weights | elections after the heal |
| --- | --- | --- | --- | --- |
| 1,500, 0.1M | 100%, 100%; 99%, 94% | 100%, 99%; 96%, 90% | 9; 10 | 0 |
| 1,000, 5M | 98%, 93%; 100%, 100% | 98%, 93%; 99%, 99% | 5; 6 | 0 |
| 1,500, 0.1M, in the earlier study | 64% after | 29% after | 8 | |

That study's partition came at round 40, with a power cut, so it is not the same run. In our first row, the radar log's steps had a fifth of their usual contributors for three rounds after the heal.

The district there has under 200 nodes. **One of the full 1,500 nodes misses the 12 rounds:** behind six bridges and 13 entries behind, 55% of its holders were within three entries after 6 rounds, 79% after 10 and 86% after 13, when we stopped the run.
Its logs took a step in every round, which a city's do not.

**A regression behind failing links.** The mean lag used to shrink the entries of a fleet such as `valley`, and nothing does now. On seed 7321, whose heal also failed before, factors grew from about 400 bytes to 900 to 1,270, the 90th percentile of
an entry's delay from 1 to 3 s to 8 to 22 s, and the elections from 19 to 78. The cohort's protocol came in between, and we did not separate the causes.

**The overloaded neighbours also added up.** At 500 nodes with 0.1M, a heal still took the factors from 840 bytes to a mean of 520 to 735 for 13 rounds. Each of the district's 63 nodes waited at several relays, so a survey counted up to 131 overloaded
neighbours for 260 holders. A relay with a backlog now reports its own only if they are a tenth of the holders. The logs' means were then 770 to 804 bytes, or 85 to 94% of those in the partition, and the district agreed after 13 rounds, as before (seed 101).

## What limits a district's catch-up

The test was a district of 250 nodes behind two bridges, which boots 13 entries behind four logs. Those have 802-byte factors in every round, and ignore the district.
All holders catch up together, as fast as the nodes at the bridges' ends and their neighbours can send. These have 8 to 12 links. They spent 10 to 17 kB a round on control messages, and 10 kB on new entries, so backlog got only its reserved 4.5 kB.

| change | holders at the head after 11 rounds |
| --- | --- |
| none | 3% |
| A: a long backlog is polled less often | 2% |
| A, and the source is the farthest neighbour that is still closer to the sequencer, so that copies form chains | 28% |
| that, and B: a waiting snapshot is polled and queried less often | 45% |
| that, and C: the backlog's share grows to 40% | 65% |
| **A, B and C, without chains** | **82%** |
| A, B, and D: polls of a late entry take turns; neighbours exchange the entries that they have | 58% |
| that with C | 83% |
| that, and a node with a long backlog takes only every third head | 66% after 9 rounds, then 53%, with expired heads and elections |
| a share of 28%, with D and the exchange; the same with a snapshot in place of the replay | 61%; 31% |

We kept A to D. With them, 88% of the holders were within three entries after 12 rounds, and 99% after 16. D ends a storm: a busy node does not answer polls, so nodes with 8 upstream neighbours sent up to 13 kB of them in a round.
Before the cohort's protocol, the 12,000 real nodes took 12 to 15 rounds while the whole city yielded, so the district now pays for the majority's steps.

## The flood

The mean holder's delay for a new entry, by the kind of hop, in `city-12000-streams` at 1,000 nodes. The cohort's protocol was not yet final.

| seconds | pushes | pulls | headers and pulls through them | a parent's budget | failed links | total |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.93 | 0.69 | 0.56 | 0.30 | 0.15 | 2.65 |
| pushes before announcements, a shorter wait for a push, whole entries from sources that are not busy, a penalty for busy ones | 0.89 | 0.71 | 0.16 | 0.19 | 0.10 | 2.06 |
| and a reservation for entries, broadcasts by size, and larger batches | 0.81 | 0.76 | 0.12 | 0.12 | 0.14 | 1.95 |

- The shorter wait took a pull from 0.23 to 0.19 s, and the order a push from 0.058 to 0.053 s. Announcing to all neighbours at once gained 0.01 s a pull, and was not kept.
- **The reservation** matters where relays have no alternative. Sums may fill the window to 99%, and entries to 98%, so sums took every released byte. In the corridor city at 700 nodes, the delay fell from 6.1 to 2.7 s.
  A reservation that ended with the entry's wait gave 3.9 s, at a later commit.
- **Our mistake.** That reservation also bound backlog, which left a hub idle in skipped rounds. With the backlog's share, it kept a saturated hub's sums and surveys from leaving for good, so the sequencer never learned of the overload.
  Waiting sums now have their own reservation. The corridor was not measured again.
- In `district` and a stream of 60 nodes, on two seeds, the factor bytes in a round were level (838 before, 846 after). Steps fell from 225 to 213 of 240, which is within the noise of two seeds, but was not explained.

The flood had five rules for 100 holders or more. Cheap floods and a busy relay's delayed announcements are deleted. Whole entries at relays, shorter push paths and broadcasts apply to every size; a broadcast is now the first entry of a term if that has no step.
The limit of half the factor size from 100 holders on remains, and so does `is_fleet_large`. Our one run without the limit ended before the size could grow.

A node subscribes where its survey went, and by itself only if it is far from the sequencer or its entries were late. Every holder still sends a survey, which tests the link shortly before the push, and follows the routes to a successor.
A subscription at the flood's parent alone was not measured.

## The simulator's speed

The engine took 19 ms per node and round at 1,500 nodes, or 0.43 ms a datagram, with a flat profile. It takes 15 ms now, although the cohort's protocol sends a fifth more datagrams; those figures are from different loads of the machine.

| attempt | gain |
| --- | --- |
| The outbox skips its scan, and keeps sums; one decoder call; cached timeouts | not measured by itself |
| A known announcement runs no timers; an entry caches its times; fewer garbage collections | 7% |
| conda-forge's Python 3.11, which has profile-guided optimisation | 15% |
| mypyc on 22 modules | 25%, for a build of 5 minutes and two crashes; not kept |
| three shards at 1,000 nodes, on shared cores | each worker waited half of the time |

## Next

1. Trace `valley`. A link that is down half of the time carries half of the budget, so a relay could report `max_factor_bytes` for its link's measured capacity, as it does for a slow uplink. That would be a local rule without a count.
2. Run the 12,000 nodes with both models. It takes about two core-hours each:

       python -m benchmarks.log_protocol scenarios/city-12000-streams.toml --engine-only --privacy --rounds 44 --partition west 11 25 --seed 101 --workers 16

3. A district's catch-up needs cheaper control traffic at nodes with many links. Announcements and hellos take 5 to 8 kB of 32 there, and the second ring still gets its own copy from the bridge's end.
   One announcement for all logs, or none to a neighbour that subscribes elsewhere, would free about a third of the backlog's share.
4. Measure factors above half size at 100 to 1,000 holders. If `is_slow` can replace the count, `is_fleet_large` has no use in the flood.
