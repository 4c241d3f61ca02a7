# A fork's loser can keep a restore point of its lost branch

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the core, by reading
- Tests: `tests/sync/log/test_revert_orders.py::test_holder_keeps_points_from_before_the_known_terms_only_on_its_own_branch`, `tests/sync/log/test_tally.py::test_old_approved_point_on_which_nobody_can_vote_is_replaced`

## Cause

A snapshot entry names 12 terms, and any earlier entry counted as an ancestor. So a holder that lost a fork of more terms kept its own points. A revert names a
point by its index, and would have given that holder other weights. That was not run.

## Fix

A holder whose served entry is not provably on the new chain keeps only the points that provably are.

A vote needs the approved point, so the votes would end for good once no holder has it. A survey without votes now approves the latest point when the approved one is four intervals old.

## Cost

A holder that has missed 12 terms loses its older points. It fetches a snapshot if the log reverts to one.
