# `encoders_in_sync` is true while earlier models give part of the answer

- State: open: a small node answers with `encoders_in_sync` true although its earlier models, which may come from a lost branch or from `local`, have up to two thirds of the weight.
- Rank: 3
- Promises: P32
- Scripts: none
- Found by: an independent model that reviewed [the ensemble](ensemble.md)
- Tests: `tests/node/test_ensemble.py::test_model_with_members_is_not_marked_as_in_sync`

## How it showed

A node with 60 samples reports `shared` alone and the flag, and its outputs are the mean of three models.

## Cause

The flag and `served_sources` describe the selected candidate. The members are added to that afterwards.

## Fix

None was tried. A flag that is false beside any member would stay false for good on most small nodes of a healthy fleet, against P23, and
would hide their partitions. Counting only members from another branch needs each member's origin, and would keep a fork's loser out of sync
after the heal. Without the members, those nodes [lose up to 32 points](bug-few-labels-fall-below-best.md).
