# The shared encoder does not learn the largest site if its holder starts a few rounds late

- State: fixed
- Rank: 1
- Promises: P4, P5
- Scripts: `largest_site_loses_weight`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_late_holder.py`

## How it showed

The holder of 86% of the labels booted 4 rounds after the others. Its neighbour scored 32, against 87 in the other order.

## Cause

An update's weight followed only the linear head on the shared encoder, which had discarded the site's features.
[The earlier fix](late-site.md) restored the weight after 45 entries, when the steps and the served average had become slow.

## Fix

The weight also follows the served heads' score on held-out rows, less its margin, over that of the same predictions in random
order. A later rise of the fleet's weight by a quarter restarts the rate schedule. In simulations with the holder 5, 25 and 60
rounds late, the neighbour reached 86, 86 and 82.

The script gave 84 and 66. A third run, on a machine with more than two busy processes per core, gave 27: there the holder was never in sync.

## Cost

One more field in an entry, and three evaluations of a task's metric in each round of a node whose weight is reduced.

## Attempts that failed

The restart alone gave 44 and 49.
