# Neighbours refuse each other's updates after their fast clocks are corrected

- State: fixed
- Rank: 2
- Scripts: none
- Found by: [the attempt to let the larger side's time win](bug-fast-clocks-move-round.md#attempts-that-failed)
- Tests: `tests/node/test_corrected_clocks.py`

## How it showed

Two simulated neighbours ran cut off with clocks that were 1,000 rounds fast, and restarted at the heal. They took the fleet's time, and reported `is_in_sync`. But one refused every sum of the other
for its order, so the log had neither that holder's updates nor its survey. It would have lasted for the 1,000 rounds.

## Cause

The high-water marks outlive a restart, and were at the fast time.

## Fix

While a mark is more than a round in the future, the peer's updates form a further stream, whose name ends in `+`. Their rounds are below that mark, so none is admitted again when mesh time reaches it.
An operator can therefore correct such a pair's clocks before the heal, at no loss.

## Cost

The table of applied updates has a lower round after a higher one for that peer, though in another stream. The peer's updates are refused for two rounds when mesh time reaches the old mark.
