# One transfer for snapshots and files

## Problem

There were three protocols for large objects. The log's snapshots used the chunks of entries: a relay passed them on
unverified, and a restart lost them. Replaced logs and the control plane each had another. 45 MB took an extrapolated 4.6 hours.

## Design

[The transfer](../docs/design/transfer.md) replaces all three. Entries and sums keep their chunks, since they are a few
datagrams long and must not wait for a status.

| question | chosen | rejected, and why |
| --- | --- | --- |
| The unit that is verified | One datagram, for 1.4% of its bytes | Sixteen: each hop waited for all of them, and then for a round trip. A 12 kB snapshot would not be pipelined at all. |
| Finding who is ahead | The node that lacks blocks asks. | Progress in hellos: every finished node paid for it for ever. |
| Reaching a copy through nodes without the sensor | The log's tree gives routes. | A search: two more crossings of each flapping link. Only replaced logs, which have no tree, search. |
| Recovering from silence | A poll, which only an idle source answers | Repeating the request: each repetition wastes a window on a link that is down in one direction. |

## Results

All figures are simulated, and are single runs unless they say otherwise. Heals use `log_protocol.py --engine-only`, without training,
and count the rounds until 99% of all holders are within three entries of one branch.

| heal | before | now |
| --- | --- | --- |
| `city-1000` at 250 nodes and 5M parameters, by snapshots, seed 1 | 26 | 23 |
| `protocol_model/district.toml` at 290 nodes and 5M, by snapshots, seed 1 | 35 | 35, before the last two changes below |
| The same, seed 3 | not run | 41 |
| The same at 1,000 nodes, 907 of them in the district, seed 2 | not run | 34; all after 42 |
| `city-12000` at 3,000 nodes and 0.1M, after 15 rounds, seed 2 | 7 in release 0.4.0, on whole nodes and seed 1 | 6; all after 8 |
| `heal-line`, seeds 1 to 3 | 7, 13, 6 | 7, 13, 6 |
| `heal-single-bridge`, seed 1 | 14 | 16 |
| `protocol_model/district.toml` at 40 nodes and 0.1M, seed 0 | 12 | 14; 12 with offers ahead of sums |

All but the last figure precede the offers that run ahead of sums. On seeds 1 and 2 of the district, the centre lost one of the four logs, so the
district fetched three snapshots, not four. Seed 3 was not traced. The command is

    python -m benchmarks.log_protocol benchmarks/protocol_model/district.toml --engine-only --large-model --node-count 1000 --seed 2 \
        --partition west 0 9 --snapshot-index 8 --constant ENTRIES.full_size_step_count=0 --interval 1 --rounds 64

| file, with 100 kbps; rounds until 99% have it | before | now |
| --- | --- | --- |
| 2.25 MB in `district`, seed 1 | 78 | 62 |
| 2.25 MB in `city-1000`, seed 1 | 112 | 74, with 5% more bytes |
| 1.125 MB in `city-12000` at 3,000 nodes, seed 2 | not run | 57, and 40 for its first tenth |
| 45 MB in `district`, seed 11 | not run | 935 rounds, which is 2.6 hours |

In `city-1000` each further 225 kB took 5.2 rounds, which extrapolates to 3.0 hours for 45 MB. A larger mesh may have a busier relay.
A manifest takes as long as before at 12,000 nodes, and a third more bytes at 3,000.

## What each change gained

A model with only the transfer, a fixed spare budget and fixed routes, on a district that needs all four snapshots. Mean rounds until 99%:

| change | 150 nodes, 3 seeds | 375 nodes, 2 seeds | kept |
| --- | --- | --- | --- |
| Three in four further copies go to the most advanced neighbour; 15 in 16 | 35.0; 34.4 | | no |
| Further copies take turns. Files gain 8%. | 33.8 | 39.1 | yes |
| While the source is silent, a query each quarter round | | 35.6 | yes |
| and the next route after half a round | | 36.0 | no |
| and a neighbour that is two windows ahead, despite a load that is greater by one | | 37.4 | no |
| and half of both timeouts | | 37.6 | no |

We had expected the most advanced neighbour to matter, as it did with blocks of 16 datagrams. Sending each block once before any twice is enough.
One copy of all snapshots takes 16.5 rounds, so a relay that alone feeds two parts needs 33.

## The benchmark

`--engine-only` runs the production log engine and outbox without encryption, storage or arithmetic. At 250 nodes and 5M parameters it takes
16 ms per node and round, against 60 for whole nodes with shared replicas. At 3,000 nodes and 0.1M it takes 18, against 30 at 1,000, all on a loaded machine.
A round of 12,000 nodes would take about 4 core-minutes.

## Open

- Nothing ran at 12,000 nodes but the manifest: not the heals, and not 45 MB.
- `src` grew by about 550 lines, where it was to shrink. Entries still need `download.py` and `upload.py`, and a replaced log needs its search.
- Two heals at 0.1M parameters took 2 rounds longer than before. Busy relays sent only 3 to 15 kB of backlog a round; the cause was not found.
- The engine's hot paths are not optimised. The profile is flat: `Downloader.send_requests` runs after every message, and `Outbox.take_datagrams`,
  `BudgetWindow.advance_time`, `LogEngine._is_muted` and `BranchOrder.compute_key` repeat work.
- Routes follow the latest entry's tree. In the 1,000-node run, sources formed cycles at times, and the slowest holder had 5 blocks after 10 rounds.
- A file's first block advances one hop per query, so it took about 40 rounds to cross 3,000 nodes. A status to all neighbours at the first block should remove that.
- A snapshot's id comes from a neighbour, so only the next entry's digest exposes a wrong one. An id that a quorum confirms would stop it at the first hop.
- The fault search has hardly run on this transfer.
