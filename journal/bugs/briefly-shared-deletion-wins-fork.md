# A node that left with a wrong file wins a fork while the fleet's main holder is down

- State: fixed
- Rank: 2
- Promises: P60, P63, P64
- Scripts: `briefly_shared_deletion_loses_fork`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_deletion_forks.py::test_deletion_after_the_fork_does_not_count_against_a_side_whose_main_holder_is_down`

## How it showed

A bus stored 8,000 wrong rows 4 rounds before it left, and replaced them by 450. It returned while the holder of 4,000 labels was
down. A bystander fell from 88 to 42.

## Cause

Both branches had learned from the wrong rows, so [the deletion counted for both](refilled-node-wins-fork.md), although the
fleet's took only 4 steps on them. The bus's branch also kept the absent holder's evidence, which its own steps had eroded.

## Fix

A branch learns at most a weight of 4 with each entry. A holder reports the part of a withdrawal that was contributed before the
branch last lost a holder, but cannot have been learned by then. That part is taken from the absent holders' evidence, as for labels
that were never shared. The other branch keeps the absent holders' labels, whatever the deletion's size.
A branch that takes no steps now also notes that holders have left. Otherwise the deletion took their evidence after it had won.

In simulation, the fleet now wins after 4 and 10 shared rounds. After 40 the bus wins, but its branch was anchored, and the bystander
loses nothing.

## Cost

Entries, announcements and surveys have one more field. The winner must still unlearn the deleted rows without its main holder,
which took the simulated bystander from 81 to 75.

## Attempts that failed

Subtracting from the shared deletion all evidence that the bus has beyond the fleet's. The test still failed.
