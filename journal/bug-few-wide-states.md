# Repeats of a few exact states of 24 or more values train once

- State: open: If a sensor has under 16 exact states of 24 or more values, each trains once, and the node can answer wrongly on those states.
- Rank: 2
- Promises: P103
- Scripts: `few_wide_states_train_once`
- Found by: an independent model that tested the fixes
- Tests: `tests/model/test_few_wide_states.py`

## How it showed

With 1,000 samples of 8 noiseless range profiles, the one positive state got a probability of 0.33 in place of 1.0.

## Cause

The fix for copies of fewer than 16 measured samples takes these repeats for copies, and 8 rows get a strongly regularised
head. That fix stays, since real sensors have noise, and its bug took an F1 from 39 to 4.

## Attempts that failed

Three rows of each state pass this test, but give each copied sample the twin that caused that bug.
