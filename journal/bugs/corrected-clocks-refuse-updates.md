# Neighbours refuse each other's updates after their fast clocks are corrected

- State: fixed; open if the sender has lost its `identity.key.state`, either end runs 0.5.0, or `encoder.sync` is not `log`
- Rank: 2
- Promises: C12
- Scripts: none
- Found by: [the attempt to let the larger side's time win](fast-clocks-move-round.md#attempts-that-failed)
- Tests: `tests/node/test_corrected_clocks.py`; expected to fail: `::test_corrected_node_refuses_no_update_of_a_reinstalled_neighbor`, `::test_corrected_pair_refuses_no_update_under_gossip`

## How it showed

Two simulated neighbours ran cut off with clocks that were 1,000 rounds fast, and restarted at the heal. They took the fleet's time, and reported `is_in_sync`. But one refused every sum of the other
for its order, so the log had neither that holder's updates nor its survey. It would have lasted for the 1,000 rounds.

Two real nodes showed the opposite fault. They were 600 rounds fast, and were down for a minute before their correction. They then applied projections up to round 132 after those of round 608.

## Cause

The high-water marks outlive a restart, and were at the fast time. A mark is dropped after 20 rounds, also by a time that is later corrected.

## Fix

Both nodes have reported the fast rounds, so their own round numbers lead mesh time and never go back. A node with such a lead says in its reports when it ends.
While a mark is ahead of mesh time, the receiver orders that peer's updates by the peer's round numbers. It does so too if it has no mark, and started with a confirmed round that is ahead of mesh time. Their age still counts in mesh time.
A node without a model now also takes a new number in each round.

In a line of four real nodes, the corrected pair refused no update in 30 rounds, and the rounds in both tables of applied updates increased.

## Cost

Up to 9 bytes in the hellos of a node with a lead. Such a node skips one round in eight, and a sum that it relays in that round is refused.
A node without a model now needs eight rounds for each round of its lead, like any other; it needed one.

## What stays open

A sender that has lost its round numbers has no lead, and release 0.5.0 neither sends nor reads one. Those updates are refused while their mark is ahead of mesh time. If that mark was dropped, they are applied.
So are those of a stream whose mark was dropped, and that stays idle until the receiver's next restart. A node that was fast beside one neighbour also orders the updates of another one with a lead by that one's numbers.

## Attempts that failed

At first, any lead of its own counted as a dropped mark. An independent model that tested the fix showed that two nodes which were fast only while alone then created marks ahead of mesh time,
and refused each other after a reinstallation (`::test_neighbors_that_were_fast_only_while_alone_get_no_marks_ahead_of_mesh_time`). Only a confirmed clock exchanges updates, so only that counts now.

While a mark was more than a round in the future, the peer's updates formed a further stream, whose name ended in `+`. That broke the second promise, and the checkers missed it, since they compare within a stream.
An independent model that tested the log ran a pair of real nodes 60 rounds fast, and restarted them with the fleet's time. One applied its neighbour's updates of rounds 75 to 88, then of rounds 39 to 74, and then of most rounds from 75 to 86 again.
Their contents were new, but the promise is about round numbers, and outranks the pair's contributions. The change was undone.

## Other engines

The lead travels in the readiness report, which only `log` sends. Under `gossip`, an independent model saw a real pair refuse each other's projections, or apply round 125 after 675 once the mark had been dropped.
No fix has been tried. It needs a report under every engine.
