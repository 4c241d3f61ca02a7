# One rule for the size of entries

## Problem

A log with 100 holders or more had at most half of the greatest factor, and `is_fleet_large` told a new log so before its first survey. The same key spread the first election, and delayed an isolated log's second entry.
At full size the mean node sent 27 of its 160 kB, so the limit looked wasteful. Meanwhile nothing shrank the entries [behind failing links](bugs/entries-too-large-for-failing-links.md).

All figures are of the production engine without training, on one seed each unless stated, and from a busy machine.

## What a city carries

`city-12000-streams-large` at 1,500 nodes with fixed sizes, seed 1, in rounds 0 to 5. The cells have the range of the four logs.

| factor bytes | until 90% have an entry, s | slot, s | contributors | surveyed | kB of the mean node; the 99th percentile |
| --- | --- | --- | --- | --- | --- |
| 4,900 | 3.1 to 3.9 | 7.0 to 7.2 | 85 to 155 | 71 to 80% | 44; 132 |
| 9,800 | 8.3 to 11.1 | 9.1 to 11.2 | 29 to 55 | 41 to 52% | 53; 145 |
| 14,600 | 13.4 to 19.5 | 10.8 to 11.9 | 10 to 32 | 8 to 35% | 54; 150 |
| The rule: 7,400 at first, and 4,900 from the fourth entry | 3.7 to 5.2 | 7.3 to 9.1 | 85 to 156 | 62 to 69% | 45; 129 |

**Wrong guess: that the mean node's spare budget could carry larger entries.** The trunk's relays carry all four logs. At 4,900 bytes and 600 nodes, the busiest tenth sends 106 kB: 50 of entries, 43 of sums and 13 of everything else.
And a sum is stored and forwarded at each hop, so its time grows with its size. Larger entries in a city need sums that are forwarded in slices, and a trunk that differs between the logs.

So the rule uses what made the limit right: the holders' mean path delay, which surveys already report. Above 0.15 round, the size shrinks in proportion.
The slot itself would have been the wrong signal, since a slow job lengthens it too. The floor is 2,450 bytes, or half of a smaller greatest size: below two datagrams, a hop takes mostly its latency.
In a model of one sensor at 5M with folded layers, 20 steps of 2,450 bytes scored 85.6 points, 15 of 4,900 scored 85.2, and 10 of 9,800 scored 84.6. The table's last row still had a threshold of 0.2 and a floor of 4,900.

The first full-size run on real processes had a threshold of 0.27. Its first two steps had 7,200 to 8,200 bytes, and the thin survey after a handover let the size jump to 4,900, which halved the cohort for five rounds.
So the threshold is 0.15, and half of that in a new log. That was not run at full size.

With 0.1M parameters and 500 nodes, the paths are short enough, and late sums decide. In rounds 7 to 14 factors had 850 to 1,190 bytes, from 802. The steps had as many contributors, and 90% had an entry after 1.5 s, from 1.1.

## A new log

All fleets now have the large fleets' election, which delays a small fleet's first entry by at most 0.3 round. The rule for isolated logs is deleted. At 1,500 nodes, the first five rounds had 50 elections with and without it, and 1,057 branch switches against 1,015.
It once stopped 150 logs of 12,000 nodes, so the start at full size is the figure to watch.

## Forwarding chunks as they arrive

A relay already passed on the chunks of an incomplete entry, but as backlog: only the first copy left at once, and further ones at three quarters of the budget's rate. A child that feeds others now gets them as a head.
At 600 nodes with 5M, the mean holder's delay fell from 1.73 to 1.41 s, with the same bytes.

| kind of hop | hops on the mean path | seconds each, before | after |
| --- | --- | --- | --- |
| A push | 8.0 | 0.102 | 0.087 |
| A push that needed a further request | 1.6 | 0.236 | 0.188 |
| From another neighbour than the subscribed one | 1.4 | 0.262 | 0.243 |

A request for a missing chunk while the others are still arriving could hide most of the second row, or about a tenth of the delay. It is not built.

## Failing links

`valley` has three failing bridges in series. Its relays there spend 13 of their 32 kB on hellos, announcements, polls and offers, and each outage leaves them a backlog. They did report limits of 450 to 650 bytes,
but only while a backlog waited, and in surveys that were often lost. The size then regained 8% with each entry.

The cells have the rounds from the heal until all holders first serve the same entries, and the mean factor after the heal. The runs ended 64 rounds after it.

| rule | seed 7321 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Before | never; 879 | 27; 672 | 22; 816 | never; 900 |
| Always 500 bytes | 42 | | 20 | |
| Always 250 bytes | 39 | | 17 | |
| Holders count their outages, and each sequencer remembers its log's fraction of flapping ones | never; 662 | 25; 409 | 28; 460 | |
| **Every relay remembers the count in any log, and limits all logs** | 38; 371 | | 19; 342 | 29; 402 |

The sequencer's own memory failed since the far cameras' surveys almost never arrived. The radar holders just behind the first bridge do report.

An outage counts once, however long it is. The deleted mean lag counted its entries, which is how [one partition slowed the whole city](local-heals.md#causes) for a hundred rounds.

## Hubs

A hub's limit left no room for a backlog, and was halved only above a whole budget of that. After an overload in a log's first rounds, leaves then lagged for tens of rounds with a backlog of 8 to 30 kB. Two tests passed or failed by chance.
The cells have the greatest lag of a leaf from round 16 on, for four or five seeds with four logs.

| | a star of 7 | of 9 | a hub with 5 leaves in a fleet of 30 |
| --- | --- | --- | --- |
| Before | 0, 24, 1, 0 | 12, 23, 10, 1 | |
| The limit is halved from a quarter of a budget on | 0, 13, 0, 0 | 0, 20, 0, 0 | |
| A child costs 410 bytes beside its factor, not 350 | 0, 6, 0, 0 | 0, 0, 0, 0 | 12, 10, 2, 14, 2 |
| **410 bytes, and halved from a fifth on** | | | 0, 0, 0, 0, 2 |

The star of 9 now takes 35 steps in 40 rounds, in place of 38.

A hub of 8 leaves still left no room for a small backlog. A waiting backlog reserves 14% of the budget, which displaced the last chunk of one leaf's head in each round, and that chunk became the next backlog.
With training, one leaf or two were behind in the 7 rounds after a heal, which failed `test_hub_heal.py`. A hub's limit is now a tenth lower while any neighbour waits, and they are behind in 2 rounds.
In 21 runs of the engine with 5 to 10 leaves, the heals take as long to within a round, and the factors are 0.3% smaller on average.

## Next

- A sequencer forgets a relay's limit when one survey lacks it. In a log's first 8 steps the size then doubles within two entries.
- One leaf of a hub got no backlog for 10 rounds. Probably its further copies waited behind all first copies, although leaves cannot pass chunks on.
- `valley` now has a quarter of the greatest size. What that costs its learning was not measured.
