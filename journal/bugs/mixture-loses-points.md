# A node loses points that release 0.4.0 kept

- State: fixed
- Rank: 1
- Tests: `tests/simulator/test_fault_search.py` (seed 995), `tests/node/test_documented_changes.py` (`local-added_task`)

## Cause

In fault seed 995, a node with 57 labels served its lost branch at 58 points beside a winner at 41. It stored 1,500 wrong samples and deleted them.
That removed the branch, which had never learned them. Once the branch stayed, its prior still faded by the log's 12 labels of evidence, although it had
been stepped on all 57.

A task is added with a restart, and the rule that freezes `local` compared two rounds of one process.

## Fix

A slot has checksums of the rows that it learned, in 12 blocks. Only changed blocks count against it. A count in memory failed, since a restart after failed commits lost it.
A slot's own labels count as its evidence. `local` is frozen in the round in which it gets a further head.
