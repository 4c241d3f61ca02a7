# Holders behind a busy relay miss activations after a short outage

- State: fixed
- Rank: 3
- Promises: the fourth, for each holder
- Found by: [the measurements of scheduled activation](../scheduled-activation.md#four-rounds-after-a-path-returns)
- Tests: `tests/sync/log/test_upload.py::test_earlier_activation_precedes_a_first_copy_until_both_entries_are_active`, `tests/sync/log/test_catch_up.py::test_loser_takes_the_winners_first_entries_while_none_of_its_own_is_active`

## How it showed

In a fleet of 20 nodes, one relay with 8 links and 27,000 of its 32,000 bytes in use feeds a suburb. After a partition of 5 rounds, one holder there served an earlier entry than the others in two rounds.
After one of 8 rounds, up to 8 copies did for 6 rounds. The delay is 11 to 13. Those runs had random updates, on one of two seeds. The checker `agreement` should fail such a run.

## Cause

- **The oldest missed entry came last.** A relay sent each chunk once before any twice, and had already sent the oldest entries to other neighbours as heads.
- **A holder stayed on its own fork** until the winner's first entries outranked that, although they had become active.
- **Requests took the budget.** A node without progress changes its source four times a round, and each change made that source repeat its own request. Lagging nodes spent 10 to 22 of their 32 kB on control messages, and 0 to 11 on backlog.

## Fix

In part. Backlog leaves in the order of its activations. A holder leaves a fork of which nothing is active. A request that has only shrunk waits for the next poll. A busy relay with a backlog sends a quarter of its projections.

These runs cut the suburb of `stream-partition` off from a mature log for 8 rounds, without training. The first missed entry is then active 3 rounds after the heal.
The figure is the fraction of the copies that serve another entry than the majority, summed over the rounds and over 12 seeds. Read differences below 1 as none.

| change | seeds 1 to 10, 7201 and 7303, which tuned | seeds 101 to 112 |
| --- | --- | --- |
| None | 3.3 | 3.7 |
| A: the early switch | 3.1 | |
| A, fewer projections, and smaller entries at once | 3.2 | |
| A, and a head's push does not count as a first copy | 3.8 | |
| That, and the order of activations | 3.0 | |
| That, fewer projections and fewer requests | 1.7 | 1.5 |
| That, and smaller entries at once | 1.2 | |
| **A, the order, fewer projections and fewer requests** | | 0.6 |

So the order and the spare bytes work only together. Smaller entries cost 16% of the factor bytes after each short outage, and were not kept. Not counting pushes wasted more credit on a failed link than its test allows, which is why the last row lacks it.

**Wrong guess: that the changes of source were the waste.** With a timeout of 1 or 3 rounds in place of a quarter, the sum over six seeds rose from 1.2 to over 2. They are how a node finds a neighbour that has the entry.

## Open

After those changes, 5 of 12 fresh seeds still took 6 or 7 rounds. [Further ones](../catch-up-order.md) ended that on 24 of 24. An outage beyond the delay still takes over 4 rounds, and has the bound.
