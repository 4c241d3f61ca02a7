# A change that leaves one best beam for all users is not corrected

- State: fixed
- Rank: 2
- Promises: P113
- Scripts: `single_reflector_change_not_corrected`
- Found by: an independent model that tested the fixes
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

After 2,000 labels, 200 that all name one beam left the score at 0. 03a54f2 scored 29.

## Cause

New labels that do not follow from the readings count as noise.

## Attempts that failed

Without the tests for noise, this case is corrected. But a receiver that is stuck on beam 0 gives the same input: 20 such
labels then replaced half of 1,000 good ones, and 50 replaced all. The safe choice stays.

## Fix

Equal labels from different places are a stuck receiver below 20 observations, and an obstacle from 56 on. In between, no label changes.
A longer fault does replace the old labels, until the receiver works again. `docs/operations/drift.md` states that limit.
See [the filter](../drift-filter.md).
