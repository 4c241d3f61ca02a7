# A node that left with a wrong file wins a fork while the fleet's main holder is down

- State: open: a node that ingests a wrong file shortly before a partition, and replaces it while cut off, can replace the fleet's encoder if the main holder is down at the heal; wipe its data directory before linking it.
- Rank: 2
- Promises: P60, P63, P64
- Scripts: `briefly_shared_deletion_loses_fork`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_deletion_forks.py::test_deletion_after_the_fork_does_not_count_against_a_side_whose_main_holder_is_down`

## How it showed

A bus stored 8,000 wrong rows 4 rounds before it left, and replaced them by 450. It returned while the holder of 4,000 labels was
down. A bystander fell from 88 to 42.

## Cause

Both branches have learned from the wrong rows, so [the deletion counts for both](bug-refilled-node-wins-fork.md), although the
fleet's took only 4 steps on them. The bus's branch also keeps the absent holder's evidence, which its own steps have eroded.

## Fix

None yet. Evidence would have to fall for absent labels as a branch trains without its anchor.

## Cost

None.

## Attempts that failed

Subtracting from the shared deletion all evidence that the bus has beyond the fleet's. The test still failed.
