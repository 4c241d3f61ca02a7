# `encoders_in_sync` is true while a model from `local` or a lost branch gives part of the answer

- State: fixed
- Rank: 3
- Promises: P32
- Scripts: none
- Found by: an independent model that reviewed [the ensemble](../ensemble.md)
- Tests: `tests/node/test_slot_origins.py`

## How it showed

After a lost fork or a switch from `local`, a small node reported `shared` alone and the flag once its blend had ended. Its earlier
models, with up to two thirds of the weight, still had the other encoders.

## Cause

The flag and `served_sources` described the selected candidate. The members were added to that afterwards.

## Fix

A member stores the log entry behind each of its encoders, and each round checks that the logs descend from those. A member without
such entries counts as `retained`, so the flag is false while it has a weight. The status lists every member in `earlier_models`.
No answer changes.

A member from the branch that the node follows counts as `shared`. So did the stepped weights of 0.3.0, which average that branch's
earlier weights and start anew after a lost fork. The earlier expected failure required a false flag beside any member. That would be
false for good on most small nodes of a healthy fleet, against P23, so the test was replaced.

## Cost

A small node that lost a fork or left `local` can stay out of sync for as long as it keeps that member. So can one whose members were
stored without their entries. In the fault-free fleets 0 to 7, none of the 34 small nodes had such a member in round 26.
