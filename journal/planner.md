# The planner

## Problem

`enroll` took links, and nothing proposed them. In a trial it accepted a diameter of 160 hops without a note. [A step](quorum-steps.md) is a trip down and up the mesh,
so the choice of links decides how fast a city trains, and the obvious choice, each site's nearest neighbours, is about the worst.

## Choosing links

[docs/operations/planning.md](../docs/operations/planning.md#how-links-are-chosen) has the four stages. The tree is a greedy broadcast schedule: the site whose next copy of an entry would arrive first
gets the next child. That bounds a slow relay's children without a rule of its own. A child is chosen by its distance from the tree plus its range, so the tree covers
the city before it fills it in.

The cities are those of `benchmarks/city_inventories.py`, with 3,000 sites, seed 1 and 5M parameters. Each cell is the mean hops from the centre, and the delay in seconds of a down-and-up trip on the
quickest paths. That delay is a first model, which ranks the variants but is too optimistic (see below).

| links | square, 250 m | square, 600 m | suburbs with rooftops |
| --- | --- | --- | --- |
| A spanning tree and the shortest pairs, 6 links a site | 26.2; 11.0 | 26.2; 11.0 | 32.0; 15.2 |
| Every link in range, 19 to 102 a site: the limit | 10.3; 3.1 | 4.1; 1.2 | 4.6; 1.3 |
| **The plan, 4.5 to 4.8 a site** | 11.6; 3.4 | 5.8; 1.3 | 6.3; 1.6 |
| Children chosen without regard to their uplinks | 11.0; 3.6 | 5.9; 1.8 | 6.2; 1.7 |
| At most 2 children | 12.0; 3.4 | 6.5; 1.8 | 7.4; 2.0 |
| At most 5 children | 11.4; 3.6 | 5.1; 1.3 | 5.9; 1.5 |
| No second parents | 11.8; 3.5 | 5.8; 1.3 | 6.5; 1.6 |
| At least 5 links a site, not 3 | 11.6; 3.4 | 5.7; 1.3 | 6.2; 1.6 |
| At most 12 links, not 8 | 11.5; 3.3 | 5.6; 1.3 | 6.1; 1.5 |

The shortest pairs leave 110 and 569 sites that are single points of failure. The plan leaves 0 and 25, as do all links in range.

The production engine confirms the ranking (`benchmarks.planned_cities`, 500 sites, 5M, rounds 8 to 15, one seed each). These runs had fixed factors of 4,900 bytes, before entries
were sized by the path delay. A round is 10 s, and the figures are means of four logs.

| city | links | 90% have an entry, s | slot, s | steps in 8 rounds |
| --- | --- | --- | --- | --- |
| Corridor, tuned on | shortest pairs | 5.8 | 13.9 | 5.0 |
| | **plan** | 2.9 | 9.0 | 7.8 |
| The same with 5% outages | shortest pairs | 6.8 | 16.2 | 4.3 |
| | **plan** | 3.5 | 9.4 | 6.8 |
| | without second parents | 4.3 | 10.7 | 5.8 |
| | with at least 5 links | 3.7 | 9.7 | 6.5 |
| Streets | shortest pairs | 2.5 | 9.3 | 7.8 |
| | **plan** | 2.1 | 7.4 | 8 |
| Suburbs with rooftops | shortest pairs | 4.8 | 10.5 | 6.5 |
| | **plan** | 1.6 | 5.6 | 8 |

So second parents pay only under outages, and further local links not at all. Whether the longer links cost accuracy, since the sheaf then couples less similar sites, was not measured.

## Predicting the times

**The first model was wrong by up to three times.** It took the quickest paths from the most central holder. It fitted the deep corridor, and on four other cities predicted 0.5 s where
the suburbs took 1.6. There were three causes:

- A sequencer moves to the centre only if the slot is late. In a fast mesh it stays wherever it was elected.
- The protocol follows hops, not the fastest uplinks. A model with the mean uplink fitted as well as one with each path's uplinks.
- All logs append at the start of a round, so the first relays queue about nine entries.

The present model is linear in the hops and in the mean transfer time, from the median sequencer or from one that is central enough. Its six coefficients were fitted to six runs:
the corridor with both models and with the shortest pairs, the streets, the suburbs and a river. The size rule of the entries changed afterwards, and the coefficients were not fitted again.

These cities were not used for either model. Each cell is predicted / simulated, for rounds 8 to 15 with one seed. The simulated return time is the slot less the job and the slot's margin.

| city; sites; range, m; seed | model | mean hops | 90% have an entry, s | return, s |
| --- | --- | --- | --- | --- |
| corridor; 300; 250; 21 | 5M | 10.7 / 12.0 | 2.7 / 2.1 | 5.8 / 5.1 |
| suburbs with rooftops; 300; 250; 22 | 5M | 5.4 / 5.8 | 1.5 / 1.4 | 3.2 / 3.3 |
| corridor; 600; 190; 25 | 5M | 17.8 / 23.5 | 4.1 / 3.1 | 9.3 / 7.4 |
| square; 150; 250; 26 | 5M | 4.6 / 5.2 | 1.3 / 1.3 | 2.8 / 3.1 |
| corridor; 120; 330; 30 | 5M | 7.2 / 6.0 | 2.1 / 2.0 | 4.7 / 4.4 |
| streets; 400; 220; 23 | 0.1M | 7.8 / 9.5 | 0.7 / 1.0 | 1.3 / 1.9 |
| river; 300; 220; 24 | 0.1M | 9.2 / 10.2 | 0.9 / 1.7 | 1.7 / 2.6 |
| suburbs with rooftops; 1,200; 250; 27 | 0.1M | 8.4 / 9.8 | 0.7 / 1.0 | 1.3 / 2.1 |
| square; 300; 250; 28 | 0.1M | 6.5 / 7.5 | 0.6 / 0.9 | 1.1 / 1.6 |
| streets; 200; 230; 29 | 0.1M | 5.8 / 6.2 | 0.6 / 0.7 | 1.0 / 1.3 |

At 5M the predictions are from 10% too short to 35% too long. **At 0.1M they are all too short, by 20 to 45%,** which is under a second. The runs with the seeds 21 to 23 showed
that entries settle near half their greatest size, which the model already assumed. No plan of 12,000 sites was simulated.

### The second fit

After the protocol had changed, the coefficients were fitted to ten new cities of 120 to 1,400 sites (seeds 41 to 50), by least relative squares. The model gained a constant, for the repair of lost datagrams,
which dominates in a shallow mesh with small entries. The fit gave an entry no delay per hop that grows with its size. One datagram's time on the mean uplink is part of each hop by assumption, since all ten had the same uplinks.

These cities were not used for the fit. Each cell is the earlier model / this one / the simulation, as means over the four logs in rounds 8 to 15.

| city; sites; range, m; seed | model | 90% have an entry, s | return, s |
| --- | --- | --- | --- |
| suburbs with rooftops; 400; 250; 53 | 5M | 1.56 / 1.43 / 1.62 | 3.46 / 3.31 / 3.58 |
| corridor; 500; 200; 55 | 5M | 2.81 / 2.36 / 2.23 | 5.96 / 5.22 / 5.33 |
| river; 400; 220; 57 | 5M | 2.42 / 1.81 / 2.10 | 5.52 / 4.42 / 4.22 |
| square; 250; 300; 59 | 5M | 1.46 / 1.37 / 1.62 | 3.11 / 3.09 / 3.35 |
| square; 300; 250; 51 | 0.1M | 0.57 / 0.73 / 0.65 | 1.10 / 1.47 / 1.18 |
| corridor; 500; 200; 52 | 0.1M | 1.93 / 2.05 / 2.10 | 3.64 / 3.69 / 4.55 |
| river; 600; 220; 54 | 0.1M | 1.09 / 1.24 / 1.35 | 2.05 / 2.30 / 2.68 |
| streets; 2,000; 220; 56 | 0.1M | 1.34 / 1.47 / 1.57 | 2.55 / 2.74 / 3.42 |
| streets; 150; 230; 58 | 0.1M | 0.51 / 0.67 / 1.18 | 0.96 / 1.34 / 1.52 |
| suburbs with rooftops; 1,200; 250; 60 | 0.1M | 0.64 / 0.79 / 0.75 | 1.21 / 1.56 / 1.75 |
| river; 250; 240; 61 | 0.1M | 0.81 / 0.97 / 1.05 | 1.57 / 1.88 / 2.02 |
| corridor; 200; 300; 62 | 0.1M | 0.91 / 1.07 / 0.98 | 1.79 / 2.08 / 2.12 |
| corridor at 200 to 300 kbps; 300; 230; 63 | 0.1M | - / 2.23 / 2.88 | - / 3.97 / 5.38 |
| the same; seed 64 | 5M | - / 2.69 / 2.45 | - / 5.92 / 6.53 |
| corridor at 2 to 5 Mbps; 300; 230; 65 | 0.1M | - / 0.94 / 0.88 | - / 1.78 / 1.73 |
| the same; seed 66 | 5M | - / 1.11 / 1.60 | - / 2.33 / 3.40 |

At 0.1M with the usual uplinks, the mean error went from -21% to -6%, and the mean absolute one from 21% to 13%. The rest is probably where each sequencer happens to stand, and single slow relays, which a mean uplink cannot show.

**At 12,000 nodes the model is too short by half.** On the fixed links of `city-12000-streams-large` (seed 2701), it gives 2.7 s for an entry, and the earlier model 3.4. [The real run](full-size.md#with-positions-repairs) took 5.7 s.
That city has outages of 2 to 25%, some latencies of 40 ms and real processes, and its entries had travelled 43 hops where the model's sequencer needs 32. The model knows none of those.

### The heal

The promised bound covers a snapshot of every encoder, so at 5M it is 122 rounds for a city that healed in 5. The report therefore also gives the usual time: detection, the replay of
15 rounds of entries at the spare budget, and a trip across the diameter and back. It has no fitted constant, but was written after three heals of 4 to 7 rounds. These followed it:

| city; sites; seed | model | predicted; bound | simulated |
| --- | --- | --- | --- |
| streets; 200; 29 | 0.1M, engine only | 7; 24 | 7 until 99% have the entries, and 8 until they serve identical weights |
| corridor; 120; 30 | 5M, engine only | 8; 123 | 8 and 9 |
| corridor; 32; 31, with two suggested links | 0.1M, `simulate` with training, 5% outages in one area | 7; 24 | 12 until all copies agree. The run passed, and closed 97% of the gap. |

The term for a hub's branches was not checked.

## Speed

Three inventories of 12,000 sites took 14 to 21 s and 470 MB on one core of a loaded machine, including the start of PyTorch. With every pair in range, the first version took 63 s, since each
stage searched all sites. Each site now keeps a shortlist of about 270, and searches all only if that has nothing, so connectivity stays exact.

## What failed

- **Planning a planned inventory added 72 links to 300 sites,** because a slightly different root grew another tree. For a running fleet that is a change of most nodes. Now a mesh that already connects most sites is only extended.
- **The shortest link around a cut site moved the problem one site along a chain.** Three suggestions were spent on one river crossing. Ends that are nearly as bad cut sites are now excluded, which gives the link from bank to bank.

## Open

- Range is a distance. A list of the pairs with line of sight would be the next input.
- The times ignore outages and real latencies, and the inventory has no column for either. 5% outages added a fifth to the entry's time.
- Buses keep the candidates that the inventory gives them. The planner could choose those from a route.
- With a budget for only two links a site, the greedy tree leaves sites unconnected that a path could have joined.
