# Full sweeps after a rotation rotate the current partial sweeps again

- State: fixed
- Rank: 1
- Promises: C92
- Scripts: `full_sweeps_rotate_current_partial_sweeps`
- Found by: an independent model that tested learning
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

A node had relearned its rotated antenna from 2,400 partial sweeps. Then 32 correct full sweeps took it from 100 to 0.

## Cause

Only full sweeps locate a change, and every partial sweep before the first new full one was shifted.

## Fix

A partial sweep is shifted only if it then agrees better with the four most similar corrected full sweeps. The script keeps 100 points.

The test showed the converse too: a change point that was one full sweep early left 600 outdated partial sweeps unshifted. Sweeps up to eight
full ones after it are now candidates.

## Cost

None was measured.
