# Larger entries, and one request for heads and backlog

## Problem

A quarter of the budget was useful bytes, and a third of the entry copies went to subtrees without a holder. Entries of
1,600 bytes overloaded the hubs, because a node served three children whatever its budget. Behind failing links,
catch-up needed a path that worked from end to end: a request lasted 0.4 round, and relays kept nothing going while a
link was down. On `valley` a third of the runs passed the reconvergence bound.

## Design

The live download, the catch-up transfer, the subscription and the probe became one `Request` for each source, which stays
open. Entries and snapshots are named by term and index, so a holder can ask for a snapshot and all entries after it as
soon as it has the head. That needed a random nonce in each term. A node admits a child by the bytes that it has committed.

A relay's reservation is a download of the entry's header. We considered a grant without content, but such a relay could
not add sums, and so could not be part of a detour. With the header it has the same position as any other node.

## Measurements

Simulated at 0.1M parameters and 32,000 bytes, with random updates in place of training unless stated. *Counted* is the share of
contributions that reach an entry. A *heal* ends when every holder has once been within 5 entries of the best head.

The runs used the scenario's label counts and one process. `benchmarks/log_protocol.py --constant` sets each switch.

### `district`, rounds 4 to 16

| version | seeds | counted | factor bytes | bytes per node |
| --- | --- | --- | --- | --- |
| cba8f12 (to round 20) | 1 to 4 | 0.97 | 941 | 15,170 |
| entries fixed at 975 bytes | 1 to 8 | 0.98 | 940 | 13,580 |
| start at 1,655, shrink for a relay's budget | 1 to 8 | 0.87 | 1,500 | 17,210 |
| start at 1,240, shrink for late arrivals too | 1 to 8 | 0.95 | 1,330 | 15,840 |

Each mechanism by itself, starting at 1,655 bytes, on the hardest seeds (1, 4, 5 and 8):

| change | counted | factor bytes |
| --- | --- | --- |
| none | 0.84 | 1,496 |
| no limit on commitments (`FLOOD.commitment_fraction=9`) | 0.73 | 1,430 |
| no batches (`FLOOD.batch_size=99`) | 0.83 | 1,407 |
| no standing requests (`FLOOD.standing_rounds=0`) | 0.79 | 1,529 |

Headers cut the entry bytes that a node sends from 4,200 to 2,730 at equal size, and cost about 270.

With real training, entries from 1,240 bytes against a fixed 975 scored 79.4 against 78.4 at round 8 on seed 2, and 77.0
against 78.0 on seed 5, whose harbour lies behind a bottleneck. Two seeds are too few for an accuracy figure.

### `city-1000`, first rounds

| version | seeds | counted | factor bytes |
| --- | --- | --- | --- |
| cba8f12, rounds 4 to 6 | 1, 2 | 0.71, 0.66 | 937 |
| start at 1,655, rounds 4 to 9 | 1, 2 | 0.45 | 1,586 |
| start at 1,240, rounds 4 to 9 | 1 to 3 | 0.55 | 975 |
| start at 940, rounds 4 to 6 | 1, 2 | 0.56, 0.72 | 914 |
| the same, further sums from a value of 0.002 in place of 0.01 (kept) | 1, 2 | 0.62, 0.75 | 927 |
| start at 940, pushes from half the path delay | 1, 2 | 0.48, 0.55 | 949 |

So entries start at 940 bytes, and this city stays there: its sums are late at any larger size, and the prototype's 0.70
at 1,600 bytes was not reached. The prototype's parents wait for each granted child, which we did not build. `city-12000` exceeded the
32 GiB of a test machine.

### Heals

| `valley` | seeds | heal by seed | median | near the head 30 rounds later |
| --- | --- | --- | --- | --- |
| cba8f12 | 1 to 8 | 33 22 26 35 28 38 - 24 | 30.5 | 0.78 |
| one open request | 1 to 8 | 35 19 23 32 48 40 26 24 | 29 | 0.85 |
| and stuck heads become standing requests, and holders wait for a requested snapshot | 1 to 8 | 20 25 22 20 30 34 25 16 | 23.5 | 0.88 |
| and the size follows late arrivals | 1 to 5 | 34 21 21 20 34 | 21 | 0.92 |
| ... no standing requests | 1 to 5 | 23 23 23 34 33 | 23 | 0.86 |
| ... no wait for a snapshot | 1 to 5 | 22 24 22 33 35 | 24 | 0.91 |
| ... no advertisements | 1 to 5 | 22 23 22 34 36 | 23 | 0.93 |
| ... a snapshot every 8 entries | 1 to 5 | 20 - 24 39 31 | 31 | 0.92 |

Apart from the last, no single row differs by more than the noise of five seeds. Advertisements stay because
`heal-single-bridge`, with a cut of 25 rounds, heals in 13 and 20 rounds with them and in 19 and 23 without (seeds 1 and 2).
A holder took the missing entries to be as small as the head, which had shrunk, and left its snapshot for a replay of 25 large
entries. With their size taken from its own tip, seeds 1 to 3 heal in 13, 16 and 13 rounds. cba8f12 took 11 on seed 1.
`large-model-partition` took 30, 34 and over 35 rounds on seed 1 in three versions, since larger entries make a longer replay.

The protocol alone takes about a fifth more CPU time than at cba8f12.

## What failed

- **Answering every poll.** The hub of a star with 8 leaves sent 230 announcements per round and no data, so the leaves
  polled more. Chunks that wait are now the answer, and other answers stop at a fifth of the budget.
- **Sums outside the commitments.** Fine sums and further sums took up to 18 kB at a hub. On `district` with entries
  fixed at 1,600 bytes, 0.69 of the contributions counted; with those sums committed, 0.78 (seeds 1 to 4).
- **Headers alone behind failing links.** The resort of `valley` stayed on its own branch for 17 rounds after the first
  head had reached it, because each new header replaced the one whose entry it was asking for. A head that does not come now
  turns into a standing request.
- **Shrinking only for a relay's budget.** It kept 1,460 bytes at 0.87 counted. With real training that gained 0.6 point at
  round 12 on a well-connected `district` (seed 2), and lost 0.4 and 0.9 on two with a bottleneck (seeds 1 and 4), against the same
  protocol at 975 bytes. We had expected a quarter fewer rounds everywhere. Contributions on time are worth more than bytes, so the size now follows late arrivals too.
- **Later deadlines for sums** (0.8 to 0.97 of the round) and **a smaller commitment limit** (80%) changed nothing or lost.
- **A credit of 10% of the budget** in place of 18% gave a median heal of 32 rounds against 29.

## Not built

Periodic snapshots did not shorten heals, so snapshots stay on request, and we did not measure what a short interval costs in accuracy.
Snapshots as differences, a shorter datagram header, and a longer election timeout for a minority were not tried.
