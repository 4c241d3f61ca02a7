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

## Cost

A trace finds a holder's wrong updates only if its own check finds no descent or cannot run. So it misses a fault between that check and the sum.

## What remains

The harm to the small holders is real, so the log still reverts, and `SheafmeshEncoderReverted` fires in a fleet without a faulty node. The shared encoder then does not
learn the night. With [later reverts](healthy-stream-reverts-log.md), the small holders fell from 96 to 80.
