# Neighbours refuse each other's updates after their fast clocks are corrected

- State: open: two neighbours that have exchanged updates under fast clocks refuse each other's after a correction, for as long as the clocks were fast.
- Rank: 2
- Scripts: none
- Found by: [the attempt to let the larger side's time win](bug-fast-clocks-move-round.md#attempts-that-failed)
- Tests: `tests/node/test_corrected_clocks.py`

## How it showed

Two simulated neighbours ran cut off with clocks that were 1,000 rounds fast, and restarted at the heal. They took the fleet's time, and reported `is_in_sync`. But one refused every sum of the other
for its order, so the log had neither that holder's updates nor its survey. It would have lasted for the 1,000 rounds.

## Cause

The high-water marks outlive a restart, and were at the fast time.

## Attempts that failed

While a mark was more than a round in the future, the peer's updates formed a further stream, whose name ended in `+`. That broke the second promise, and the checkers missed it, since they compare within a stream.
An independent model that tested the log ran a pair of real nodes 60 rounds fast, and restarted them with the fleet's time. One applied its neighbour's updates of rounds 75 to 88, then of rounds 39 to 74, and then of most rounds from 75 to 86 again.
Their contents were new, but the promise is about round numbers, and outranks the pair's contributions. The change was undone.

A fix needs update numbers that are apart from mesh time, as [the fast pair](bug-fast-clocks-move-round.md#reopened) does.
