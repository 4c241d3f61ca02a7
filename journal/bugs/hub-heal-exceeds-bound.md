# The leaves of a hub catch up after the bound

- State: open: A hub with 12 leaves that lose a fork together heals in 29 to 37 rounds, about twice what its snapshots require, and one with 8 can take 26 in a new fleet; the usual bound is 23 or 24.
- Rank: 2
- Promises: P18, P59
- Scripts: `hub_heal_exceeds_bound`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_hub_heal.py`, `tests/sync/log/test_congested_hub.py`
- Expected to fail: `tests/sync/log/test_large_hub_heal.py`. Its 14 leaves heal in 32 rounds against the usual bound of 24, into which their snapshots fit. Twelve take 28.

## How it showed

Seven leaves with one encoder of 105,000 parameters stayed behind for 49 to 65 rounds, against a bound of 24. Release 0.3.0
took 22 and 28.

## Cause

New entries and the reserved share of projections kept a third to two thirds of the hub's budget, however large its backlog was.
The first three rounds went to full-size entries, one of them the snapshot's own.

## Fix

In part. A relay whose backlog exceeds the two copies of the bound reports congestion. Until it has sent that backlog, three
entries in four are empty, and it sends a quarter of its projections. A snapshot entry that is granted during an overload is empty.
If its branch has a training fraction under 2%, it also drops the deviation from the anchor, which is 40% of the snapshot.
That did not change the hub's score of 77.3. The script now took 18 and 20 rounds, and 27 and 30 without that last step.

Simulated rounds until all holders serve one entry, after 20 rounds apart. Each is one run with synthetic updates,
and without the last step.

| leaves | 3 | 5 | 7 | 8 | bound |
| --- | --- | --- | --- | --- | --- |
| one sensor, 0.3.0 | 13 | 19 | 25 | 29 | 24 |
| one sensor, now | 11 | 17 | 24 | 28 | 24 |
| four sensors, 0.3.0 | 14 | 24 | 43 | 52 | 23 |
| four sensors, now | 13 | 22 | 35 | 45 | 23 |

No complete fix exists within this bound and the budget. Eight snapshots of 500,000 parameters, at the measured 0.6 bytes each,
take 75 rounds of the whole budget, where the bound is 67. A bound that counts the copies would be true, but larger.
In the table's cases the snapshots alone would fit. Hellos, empty entries, their announcements and acknowledgements take the
rest, and without them the leaves would elect sequencers of their own.

### The bound of a hub

Release 0.4.0 promised 24 rounds for sixteen leaves with 101,000 parameters and 32,000 bytes a round. No leaf has another link, so the hub sends
sixteen copies. A snapshot has 40,700 bytes, and up to 71,000 once it holds an anchor and a deviation.

| what the hub sends, at the 30,080 bytes a round that backlog may fill | rounds at 40,700 | at 71,000 |
| --- | --- | --- |
| Sixteen snapshots | 21.6 | 37.8 |
| with 74 bytes of IP, UDP and encryption per datagram | 23.1 | 40.3 |
| and an empty hello for each leaf in each round | 24.0 | 41.9 |
| and the blocks' hashes and headers | 24.8 | 43.3 |
| and full hellos and the entries that keep leaves from electing: 660 bytes per leaf and round | 36.7 | 64.1 |
| and the bound's 12 rounds of detection, election and snapshot request | 48.7 | 76.1 |

So 24 rounds are out of reach at the smaller size with no entry at all, and at the larger even without headers. The bound is the last row at the larger size,
77, since it is computed before a run. It was 84. The test has the smaller size, takes 42 rounds and allows 48; it allowed 67. The tests of 6 to 8 leaves keep the usual bound.

A bound from a snapshot's actual size would be 50 here. It was not kept: a heal in a log's first 24 steps took 52 rounds, and eight leaves with four sensors took 44 against 39.

Three causes of wasted copies are fixed too. Each figure is one simulated run.

| change | 16 leaves, one sensor | 8 leaves, four sensors |
| --- | --- | --- |
| before | 69 | 45 in 0.4.0 |
| Missing entries are sized by `logged_bytes`. Leaves had dropped a snapshot at 31 of 38 chunks, since five entries seemed to weigh 40 kB. | 54 | 57 |
| A congested relay gets a new snapshot, so that its leaves need not also fetch the entries after the old one. | 54 | 39 |
| Snapshots take the [streaming transfer](../streaming-transfer.md). | 57 | |
| That new snapshot is taken once the entries have an eighth of its size, not half. Old entries were 28% of the hub's backlog. | 42 | 36 to 44 on three seeds, without training |

Twelve leaves with four sensors had not agreed after 149 rounds. That is beyond the eight that a hub can feed (docs/design/protocol.md).

## Cost

The whole fleet takes a quarter of its steps, at the smallest size, while one relay is congested.
The [first 24 steps are exempt](endless-congestion.md). A heal at round 28 took seven leaves with four sensors
39 rounds, against 40 in 0.3.0.

## Attempts that failed

Lowering the entries' size limit by 30% for each lagging neighbour left seven leaves at 32 rounds with one sensor and 59 with four.
It was kept, since leaves behind failing links scored about 10 points less at round 20 without it.

Leaves took their turn at the hub for a stall, and started again on a newer snapshot. Counting another sensor's chunks as progress
gained nothing. The turns were uneven, since a head counted as one.

A congested hub then took one step in 32, sent a 32nd of its projections, omitted trailing default fields and sent copies at the
budget's full rate. Twelve leaves took 36 rounds instead of 39, and sixteen 68 instead of 73, against the bound of 24. Raising the stall
limit from 4 heads to 32 changed nothing. Twelve snapshots alone take 15.5 rounds of the budget, and entries took 9. With sixteen
leaves the hub sent 36 budgets of snapshots, where one copy each needs 21; we did not find why. None of this was kept.

## Reopened

[An independent model](../test-review.md#bugs-that-were-closed-as-limits) did not accept this as a limit. A bound must grow with the leaves, and 24 rounds cannot carry sixteen of these snapshots.
But twelve need 15.5 rounds of the budget and take 31 to 33, and the snapshots of eight leaves with four sensors would fit too. The rest is this protocol's overhead.
The checker allows 38 rounds where the heal takes 18 to 22.

## Skipped rounds

With eight leaves and four sensors, snapshots were 11.7 of the 36.7 budgets that the hub sent. Most of the rest were empty entries, with their announcements, acknowledgements and
datagrams. They only kept the leaves from electing. An entry now says how many rounds its sequencer will skip, and the timeouts start after those.

Rounds to heal in the engine-only model, without training. The last column is of seeds 701 to 703, or of 701 alone.

| leaves, sensors | the snapshots at the whole budget | before | with skipped rounds | and the two changes below |
| --- | --- | --- | --- | --- |
| 6, 4 | 8.9 | 21 to 22 | 17 | 17, 17, 17 |
| 8, 4 | 11.8 | 36 to 44 | 22, 29, 22 | 22, 22, 22 |
| 8, 4, at round 20 | at most 11.8 | | 42 | 28 |
| 12, 4 | 17.7 | over 149 | 79 or more | 38 |
| 8, 1 | 10.4 | 18 to 19 | 18 | 20, 18, 20 |
| 12, 1 | 15.6 | 31 to 33 | 28 | 27, 29, 26 |
| 16, 1 | 20.8 | 46 to 47 | 37 | 38, 39, 39 |
| 16, 1, at round 20 | 20.8 | 51 to 52 | 45 | 39 |

- Congestion ended while a whole budget of backlog was left, which then competed with an entry in every round. It now ends at a tenth of that.
- In its first 24 steps, a log skips rounds too if most of its holders wait. Its entries keep their size, so that costs time and no step.

The last column also has [the busy relays' changes](../busy-relays.md). Sending further copies at the budget's whole rate gained at most one round, and was not kept.
A sequencer that fails while it skips rounds is replaced up to three rounds later.

The bound for sixteen leaves fell from 77 to 67. It is up to 3% larger than before at 160,000 bytes with one sensor, and larger with `max_stale_rounds` = 1.
An independent model accepted [the argument](../../docs/guarantees.md#what-a-hub-cannot-send) that a bound must grow with the leaves. It kept the known issue, since the bytes do not rule out
24 rounds for twelve. It also accepted two changed tests: `test_hub_heal.py` asserts the smaller bound, and `test_lossy_leaves.py` counts missed steps by round, which includes skipped ones.

## Smaller snapshots

For twelve leaves with one sensor, the hub now sends 16.1 budgets of snapshots and 3.5 of entries and their messages in 29 rounds. The first three rounds pass before the snapshot exists.
Headers and hellos take 13% of the budget, so these snapshots alone need 20 rounds, and those of 14 leaves 23. Only a smaller snapshot can therefore meet 24 with a margin. None of these attempts was kept.

Rounds to heal in the engine-only model, with one run each:

| leaves, sensors | 12, 1 | 14, 1 | 16, 1 | 12, 4 |
| --- | --- | --- | --- | --- |
| further copies at the budget's whole rate | 28 | 34 | 38 | 37 |
| snapshots of 70% of the size | 22 | 25 | 28 | 28 |

The encoder of 101,000 parameters after 30 rounds of training, on three seeds:

| quantiser step | bytes | error of the outputs, over their deviation | change of a linear probe, in points |
| --- | --- | --- | --- |
| as now | 39,700 to 42,300 | 0.10 | -0.5 to +0.5 |
| twice | 28,200 to 30,700 | 0.17 to 0.20 | -0.9 to 0 |
| four times | 18,600 to 21,400 | 0.37 to 0.43 | -2.6 to 0 |

- A coarse first snapshot that only the leaves serve leaves them that error away from the fleet, so they do not agree any sooner. It only delays the exact one.
- If every holder rounds to the coarse snapshot, twelve leaves with one sensor meet the bound, and the other three cases do not. The fleet's outputs would jump twice as far at that entry, which breaks the threshold for
  each holder that gets it late. Holders with spent privacy budgets cannot teach the loss again.
- A lossless code against the initial weights, which every leaf has, is larger: an entropy of 51,000 bytes after 15 rounds and 55,000 after 45, against 42,000.

The checker's bound stays. Its excess over these heals comes from the largest snapshot, with an anchor and a deviation, and from an election; a heal can need both.
