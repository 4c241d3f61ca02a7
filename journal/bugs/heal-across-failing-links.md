# A heal across several failing links in series can miss its bound

- State: open: across links in series that are each down a fifth of the time, about 6% of the forks outlast the bound, from 20%.
- Rank: 2
- Promises: P18
- Scripts: none
- Found by: runs of `valley` for [the movement limit](copies-disagree-at-bound.md)
- Tests: `tests/sync/log/test_heal_across_failing_links.py::test_both_ends_serve_a_common_entry_within_the_bound_of_a_heal`, of which one case is expected to fail, `tests/sync/log/test_heal_across_failing_links.py::test_fork_ends_after_three_crossings_of_two_links_that_are_never_up_together`, `tests/sync/log/test_heal_across_failing_links.py::test_relay_whose_other_link_is_down_stores_the_head_for_that_neighbor`, `tests/sync/log/test_heal_across_failing_links.py::test_relay_at_which_two_branches_meet_fetches_a_snapshot_for_the_holders_that_it_cannot_reach`

## How it showed

`valley` with seed 201 agrees 43 rounds after its power cut, with a bound of 40. Its last lidar holders kept their own branch until round 98, at a disagreement of 0.59.
Without the movement limit, that seed took exactly the bound's 40 rounds. Seeds 202 to 205 took 42, 52, 49 and 26 rounds, with bounds of 42, 70, 51 and 59.

An independent model then simulated a line of three holders, some relays and two holders, with random updates and a power cut of the relays. A heal was late if the holders
had served no common entry by the checker's bound. Seven late seeds were run again with training, and each had a disagreement of over 0.7 at its bound.

| relays | each link is down | mean outage | late seeds | the worst heal, and its bound |
| --- | --- | --- | --- | --- |
| 2 | 25% | 2 rounds | 5 of 60 | 34 and 17 rounds |
| 3 | 20% | 4 rounds | 9 of 60 | 63 and 18 rounds |
| 5 | 25% | 2 rounds | 10 of 36 | 65 and 14 rounds |

## Cause

The bound counts three crossings of the mesh: the head, the request and the snapshot. The protocol took up to seven, each of which can wait for an outage. Relays had only the winning head's header, so a holder's request for the entry
and that entry crossed first. After the snapshot's entry, the request for its blocks and those blocks crossed again. A relay also passed on a request for a snapshot only with its next regular request.

## Fix

In part. A relay fetches whole entries for 24 rounds after it has joined a running log or changed the branch. It passes on a request for a snapshot at once, and fetches that snapshot as soon as it sees its entry (`sync/log/prefetch.py`).
The checker's bound is unchanged.

| relays | each link is down | mean rounds to heal on seeds 0 to 29, before | after | late after, on those seeds | on the fresh seeds 30 to 59 |
| --- | --- | --- | --- | --- | --- |
| 2 | 25% | 13.0 | 11.1 | 1 | 1 |
| 3 | 20% | 23.9 | 20.7 | 5 | 1 |
| 5 | 25% | 32.1 | 24.4 | 3 | 1 |

Before, 18 of the 90 runs on seeds 0 to 29 were late. In all, 12 of 180 are now.

A relay also fetched no head while its only live neighbour had it, so it had nothing to pass on when another link returned after that one had failed. It now fetches the head while its other links are down, except in a log's first entries: there it made a fork across slow links last 17 rounds, against a bound of 16.

| relays, on seeds 0 to 29 | mean rounds to heal, before | after | late before | after |
| --- | --- | --- | --- | --- |
| 3 | 20.7 | 18.1 | 5 | 3 |
| 5 | 24.4 | 22.8 | 3 | 2 |

### Two crossings

The losing head floods toward the winner too. A relay that changes from it to the winner can tell that the holders behind it will need a snapshot, so it now asks for one at once, and that request no longer waits for the winning head to reach them.
A relay also keeps its demand for 24 rounds, whether or not the request or its own head has expired. Every relay fetches whole entries from a source that is not busy.

`python -m benchmarks.failing_chains --first-seed 1000 --seed-count 60` runs the engine without training. Seeds 0 to 29 and 100 to 129 tuned. The later figures also have the cohort's protocol and the other changes of [the flood](../local-heals.md#the-flood).

| relays | mean rounds to heal, before | after | one crossing takes | the mean bound | late of 60, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 10.9 | 9.7 | 4.1 | 20.3 | 3 | 1 |
| 3 | 20.6 | 17.4 | 10.6 | 28.6 | 6 | 5 |
| 5 | 23.4 | 17.5 | 7.8 | 34.1 | 2 | 2 |

So 8 of 180 heals are late, from 11, which these samples cannot tell apart; the mean is a fifth shorter. With this change alone, 2 of the 90 runs on seeds 0 to 29 were late, from 5. The bound is unchanged.

With [smaller entries behind flapping links](../entry-size.md#failing-links) and earlier subscriptions, the same seeds take 9.9, 17.1 and 17.1 rounds, and 7 of 180 are late. So the size is not what limits them.

### What the late heals lack

With [the present catch-up](../catch-up-order.md), those seeds take 10.6, 17.1 and 17.5 rounds, and 9 of 180 are late. A request and a snapshot without any latency would take 6.2, 13.1 and 11.8.
In two late runs even that takes about the whole bound, or longer. We traced five others, and each missed a short time in which its links worked:

- **A link is up for under a round, between two hellos.** Its ends never notice, or only just before it fails (seeds 1027, 1039 and 1050). More hellos on a link that is down would cost every node with a dead peer.
- **The snapshot's entry is pushed, and its blocks need a request.** The link works only toward the holder just then (seeds 1043 and 1049). Pushing blocks without requests is not built.

The bound's model crosses a link in any quarter round, without a hello, so it counts those times.

## Cost

A relay with one live link among several receives a header in each round. One that has joined a log receives entries that no holder behind it may need, and at most one snapshot for each request whose holder has taken another path.

## Open

- The bound's model starts the three crossings at the heal, and takes no time between them. With seed 31, a link is up while its relays boot, and then fails in one direction or both for 27 rounds. The bound is 13, which no protocol with a round of silence after a boot can meet.
- With seed 1013, no data can cross the line even once within the bound of 13, after the relays' round of silence: that takes 34 rounds.
- In the late runs that we traced, a link failed for many rounds between the request and the snapshot. The sequencer takes a snapshot only with its next entry, up to a round later, and the bound's model allows no time for that.
  Blocks also need both directions of a link, where entries need one. Pushing a snapshot's first window with its entry is untried.
- A head expires at a relay after 7 to 13 rounds, so that a lesser branch which still grows can pass. The model keeps it for good.
- In the three late runs with 3 relays that remain, the relays' first two rounds after their boot use up most of the time for which a link is up.

## Attempts that failed

We started the model's crossings after the detection and the election. The mean bound stayed within 3 rounds, and 8 of the 180 runs were late, on other seeds.
With 3 more rounds between the crossings, the bound grew by 1 to 10 rounds, and 5 of the 90 fresh runs were late by one. Neither was kept.

A relay with one live link kept its head for 24 more rounds. With 3 relays, the same three runs were late, and the mean was 18.0 rounds. It was not kept.

A relay that had changed the branch subscribed to the next 8 entries. On seeds 100 to 129, 5 of 90 runs were late, against 4 without that. It was not kept.

We sent four more hellos a round on each link that was down, in the engine's model. On seeds 1000 to 1059 at 476e3046, 8 of 180 heals were late in place of 11, which these samples cannot tell apart.
The means fell from 10.4, 17.1 and 18.3 rounds to 9.4, 16.9 and 17.0. Seeds 1049 and 1043 still took 34 rounds against 18, and one seed became late. It would cost every node with a dead peer five times those hellos, so it was not kept.
