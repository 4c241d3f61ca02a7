# A revert subtracts entries from the step count, and relearns nothing

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the core, by reading
- Tests: `tests/sync/log/test_revert_orders.py::test_revert_returns_the_schedule_by_its_steps_and_makes_the_labels_fresh_again`

## How it showed

In a simulated log that had taken no step for 20 entries, a voted revert took the step count from 31 to 9.

## Cause

The schedule went back by the entries since the point, of which many may be empty. And a revert raised no freshness, so a converged log would not relearn the labels of the undone steps.

## Fix

The sequencer returns to the point's own step count. It subtracts entries only if its process has not seen that point. A holder that trains from a revert's entry has the
freshness of one that has lost a fork.

## Cost

After a revert, a converged log trains for about 60 more updates.
