# Holders behind a busy relay miss activations after a short outage

- State: open
- Rank: 3
- Promises: the fourth, for each holder
- Found by: [the measurements of scheduled activation](scheduled-activation.md#four-rounds-after-a-path-returns)

## How it showed

In a fleet of 20 nodes, one relay with 8 links and 27,000 of its 32,000 bytes in use feeds a suburb. After a partition of 5 rounds, one holder there served an earlier entry than the others in two rounds.
After one of 8 rounds, up to 8 copies did for 6 rounds. The delay is 11 to 13. Those runs had random updates, on one of two seeds. The checker `agreement` should fail such a run.

## Cause

The relay sends the missed entries to each of five neighbours, after the new ones. That takes 9 to 11 rounds, and the oldest missed entry becomes active meanwhile.
