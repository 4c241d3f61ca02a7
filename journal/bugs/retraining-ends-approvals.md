# After an early deletion no restore point is approved again

- State: fixed
- Rank: 3
- Promises: C76
- Scripts: `retraining_ends_approvals`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_tally.py::test_retraining_that_lowers_no_step_count_forgets_the_dropped_points`

## How it showed

After a deletion at entry 23 nobody voted, which silently turned off the voted revert.

## Cause

Every retraining drops the points, but the entry's `good_index` was cleared only if the step count fell. A vote needs that point, and only a vote replaces it.

## Fix

A retraining clears both indices. The script has an approved point after 3 rounds.

## Cost

None.
