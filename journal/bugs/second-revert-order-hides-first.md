# A second revert order hides the first

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that read the revert code
- Tests: `tests/sync/log/test_revert_orders.py::test_winning_branch_that_missed_two_orders_keeps_no_step_that_the_first_reverted`,
  `test_command_reports_an_order_that_lost_to_another_of_its_round`

## How it showed

In the simulator, a branch missed two orders during a partition and then won the fork. It restored a point near that of the second, and so kept the steps that the first had reverted.
Of two orders through different nodes in one round, the log applied the one with the later point, and the command for the other saw its own round applied.

## Cause

A node kept only the latest order. The command compared only the round of the applied order.

## Fix

A node keeps and spreads the last 16 orders. A branch without the latest order's point takes one that precedes the points of all orders that it has missed.
The restore points' route also gives the restored index, and the command fails if that is later than its own point.

## Cost

An order costs one more message for each head and neighbour while it is pending. A holder of an earlier release proposes a point by the latest order alone.
The command cannot see the restored index if a later snapshot precedes its next poll, or if the node runs an earlier release.
