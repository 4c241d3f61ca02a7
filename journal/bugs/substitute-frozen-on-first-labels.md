# A substitute stops training when it begins to serve

- State: fixed
- Rank: 1
- Promises: P26, P63
- Scripts: `substitute_frozen_on_first_labels`
- Found by: an independent model that tested [the substitute](wiped-node-in-rollout.md)
- Tests: `tests/node/test_replaced_logs.py::test_substitute_trains_on_samples_that_return_after_it_began_to_serve`

## How it showed

A wiped node started with 40 of its 4,000 samples, and got the rest after the bound. It scored 30 in place of 95, and
then switched to the rejected encoder, which scored 39.

## Cause

The substitute became an ordinary, frozen RETAINED candidate. Any encoder that beat it could end the rollout.

## Fix

The substitute trains while it serves, and new or corrected samples earn it updates. Beating it ends no rollout to a
log that the holders reject.

## Cost

Its encoders are written in each round in which they train.
