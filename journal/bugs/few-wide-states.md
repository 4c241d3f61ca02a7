# Repeats of a few exact states of 24 or more values train once

- State: fixed
- Rank: 2
- Promises: P103
- Scripts: `few_wide_states_train_once`
- Found by: an independent model that tested the fixes
- Tests: `tests/model/test_few_wide_states.py`

## How it showed

With 1,000 samples of 8 noiseless range profiles, the one positive state got a probability of 0.33 in place of 1.0.

## Cause

The fix for copies of fewer than 16 measured samples took these repeats for copies, and 8 rows got a strongly regularised
head.

## Fix

That part of the fix was first undone. The states now train once again, and [a recall head](few-copied-samples.md) answers each with its label.

## Attempts that failed

Three rows of each state pass this test, but give each copied sample the twin that caused that bug.
