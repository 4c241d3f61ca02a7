# A revert from a partition stalls the fleet's log, or is dropped

- State: fixed
- Rank: 1
- Promises: C19, C77
- Scripts: `revert_in_partition_stops_log`, `revert_order_lost_after_partition`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_revert_orders.py::test_winning_branch_applies_an_order_for_a_point_that_it_lacks`, `test_status_reports_an_order_that_no_holder_can_apply`,
  `tests/sync/log/test_tally.py::test_oldest_point_is_never_thinned`

## How it showed

After a heal, the winning sequencer appended a revert that no holder could compute, every 8 rounds for 67 rounds or more. After a long partition, an order that
had exited with 0 was never applied, and nothing said so.

## Cause

An order named one point. A holder that was catching up reported that it had it, on its lost branch, and the sequencer kept only the index.
Once the point was thinned, nobody reported it.

## Fix

- A holder reports only ancestors of the head, also for its votes. It names its latest point up to the order's index and round, and the sequencer checks that against its own chain.
- The oldest point is never thinned. A branch then lacks a point only after a retraining, or if all its holders joined later.
- In that case the status has `unapplied_order_round` after 60 rounds.

The scripts heal in 6 rounds, and apply the order at all holders after 151 rounds of partition.

## A regression of that fix

An independent model that tested the fix found that the sequencer took its own, older point before any survey had answered the order (`revert_restores_older_point`).
It now reverts at once only to the ordered point, also if a holder of 0.5.0 reports it, and otherwise takes the latest point of the sixth survey. An order for a point that a
branch lacks is five entries later. `test_sequencer_without_the_ordered_point_waits_for_the_holder_that_has_it` shows it.

## Cost

Two optional fields: a byte in each survey, and about 20 while an order is pending. The order's `point_round` is not signed, so that stored orders, the API and
nodes of 0.5.0 keep working. It can only select an earlier point than the signed index. The oldest point takes one of the ten slots. A relay of 0.5.0 drops both fields, so an
order waits until the sequencer, or a holder behind upgraded relays, has a point.

## Attempts that failed

The first test cut off the sequencer of three equal holders, whose branch then won. With a small holder it passed without the fix, since both branches had points at the same indices.

With the wait, `revert_restores_earlier_point` still restored entry 4 for entry 36 at its eleventh order of one run. A point could be thinned between the order and its entry, which
`test_point_that_is_ordered_just_before_its_thinning_is_restored` shows. A holder now keeps the point of a pending order.
