# An input shift quarantines a healthy node

- State: fixed
- Rank: 2
- Scripts: `input_shift_quarantines_healthy_node`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_faulty_nodes.py::test_trace_names_no_holder_whose_verified_updates_oppose_the_others`

## How it showed

Night fell at the one large holder of 13. The others voted for a revert, and its trace quarantined that node as `opposed_sum`.

## Cause

The trace took a contribution that opposes the rest for a wrong computation. Labels that differ from the others' give one too.

## Fix

A node is not named for its own contribution while its latest check found that its update lowers its loss more than the negated update. A check covers four updates.
[The first reverts](bug-healthy-stream-reverts-log.md) after such a shift are gone too.

## Cost

A trace finds a holder's wrong updates only if its own check finds no descent or cannot run. So it misses a fault between that check and the sum.

## What remains

The harm to the small holders is real. In the simulator, one of them fell from 96 to between 78 and 86 after 30 to 55 rounds of night labels at the large one, and the log reverted twice.
No node was quarantined.
