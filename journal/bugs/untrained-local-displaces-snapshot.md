# A local model with a few updates displaces a more accurate snapshot

- State: fixed
- Rank: 2
- Promises: C41
- Scripts: none
- Found by: the simulations of [a new fleet's late switch](new-fleet-selects-local-late.md)
- Tests: `tests/node/test_unexplained_site.py::test_local_with_a_few_updates_does_not_displace_a_more_accurate_snapshot`

## How it showed

Without a fault, a node with 1,000 labels fell from 86 to 78 points in round 32, and was back at 86 in round 48. Another seed fell from 80 to 78.

## Cause

`local` was compared only with the current `shared` model, which had 62 points on the held-out rows. A snapshot with 82 had all of the weight. The idle `local` won with 75 after its first update.
The weights follow the squared error, and gave it all of the snapshot's.

## Fix

A node switches to an idle `local` only if that also scores as much as the weighted mean of the scores of `shared` and its snapshots. Both seeds then keep their score, and the second rises to 87 from round 48 on.

## Cost

`local` is selected later while a snapshot is as good. The second seed had reached 84 in round 36.
