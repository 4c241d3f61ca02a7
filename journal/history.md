# A node's history, and the live page

## Problem

A GPS receiver froze for 500 frames. The score fell to 0 and the sweeps rose from 11 to 54 beams, and afterwards nothing showed it.
The record must be bounded and durable, cost little flash, and be readable through any of 12,000 nodes, which have no routes to each other.

## Storage

| option | verdict |
| --- | --- |
| Rows in the node's database, with each commit | No further fsync, but a node whose commits fail or hang would record nothing, and a wipe or a restore would lose the record of itself. |
| A second SQLite file | About three fsyncs and four pages a minute, and a recovery of its own. Not built. |
| A ring of slots with checksums, beside the identity | Chosen: one page and one fsync a minute, about 6 MB a day. |

The recorder polls the status twice a round, so it needs no hook in the round, and a hung job still leaves minutes without commits.
`live_score_drop` was over its limit in 0 to 4 of 10 polls of the outage, since it demands proof. So the history has a `score fell` event with a lower bar.

## Reading through the mesh

The survey's wave could have carried the query, but waves are 7.5 rounds apart, and a click must not wait a minute. So a query is its own flood, without acknowledgements, and the asker repeats it.
The answer descends the flood's depths with custody on each hop. A copy is harmless, so a stuck fragment also goes sideways.

`python -m benchmarks.control_plane SCENARIO history`: 20 requests between random nodes for a day's page, on the scenario's failing links, without training.

| scenario | answered | median, rounds | longest | bytes a node and request |
| --- | --- | --- | --- | --- |
| `city-1000`, seed 1 | 20 | 0.2 | 2.0 | 564 |
| `city-12000`, seed 21 | 20 | 1.2 | 5.3 | 808 |

The limit of two queries a round keeps constant requests near 4% of the default budget.

## The page

A state for each of 12,000 nodes would be 84 kB on the bridges in each wave. The summary has 7 bytes for each of up to 256 nodes, which colours every site of a pilot, and the 64 worst of a city.
The others take their area's mean. The server asks all the time, since a first survey of a city takes 8 rounds.
With 12,000 sites, headless Chromium on two busy cores showed the page after 3.4 to 3.7 s, and redrew the map in about 60 ms. That summary was synthetic; against running nodes, the page has been tried with up to six.

## Open

- A stopped node's history cannot be read. Its neighbours' `link down` events date its end.
- In a fleet of over 256 nodes, a single missing site shows only in its area's count, unless it is among the 24 `unreachable_ids`.
- A node that has never seen its neighbours dates its records by its own clock.
- The map draws no links, and a cluster's sites in blocks rather than at their positions.
