# `holder_count` stays up to 2 too high after holders leave

- State: fixed
- Rank: 3
- Promises: none
- Scripts: none
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_holder_count.py`

## How it showed

After one of three holders had stopped, the status of the others still reported 3.

## Cause

The moving mean was rounded up, so any value up to 2 above the true count was a fixed point.

## Fix

The mean also falls by one after two lower surveys in a row.

## Cost

None.
