# `held_out_score` is too high for samples that trained under release 0.1.0

- State: fixed
- Rank: 3
- Promises: P112
- Scripts: none
- Found by: the journal
- Tests: `tests/migrations/test_held_out.py::test_only_later_samples_are_scored_if_the_history_is_unknown`

## How it showed

An encoder that had trained on all of 300 random labels got a score above chance by more than its margin.

## Cause

That release held out no rows. The first start after it held out rows on which the encoders had trained.

## Fix

Only the models of that release lack the record of arrivals. With such a model, all stored rows count as trained.

## Cost

Until new samples arrive, such a node has no score without a `validation_file`, and a rollout may need `promote`. A node
that has run 0.2.0 or 0.3.0 since cannot be told from one that began there, and keeps its held-out rows.
