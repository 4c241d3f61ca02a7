# A node of a new fleet selects its better local model late

- State: fixed
- Rank: 2
- Promises: C39, C42
- Scripts: none
- Found by: an independent model that tested [the trial of `local`](wipe-discards-local.md)
- Tests: `tests/node/test_unexplained_site.py::test_early_trial_acts_on_a_significant_loss_at_its_end`

## How it showed

A simulated node has 500 labels, and its neighbour 6,000 of another site. The encoder has four hidden units, and the node's updates are dropped.
Its trial ended with `local` 29 ± 19 points ahead. It still served `shared` at 72 points in round 40, and reached 83 in round 72.

## Cause

An early trial selected `local` only if the lower bound of its lead exceeded 10 points, which 50 held-out rows rarely show. Otherwise it discarded its 48 updates, and the idle `local` repeated them over dozens of rounds.

## Fix

At the trial's end, a lead that passes the usual test and is estimated at over 10 points selects `local`. That node has 85 points in round 20.
With a smaller significant lead, `local` keeps its updates, and the usual comparison decides from the node's 32nd round on.

## Cost

A node can select `local` by chance against a log that is still learning, and keeps it until `shared` is as good. A restart before the 32nd round loses the kept updates.
A lead that the rows cannot show remains [the open bug of few labels](worse-than-alone.md).
