# `held_out_score` is too high for samples that trained under release 0.1.0

- State: open: After an upgrade from 0.1.0, `held_out_score` is too high while the encoders remember the samples of that time.
- Rank: 3
- Promises: P112
- Scripts: none
- Found by: the journal
- Tests: `tests/model/test_upgraded_scores.py::test_rows_that_trained_before_an_upgrade_are_not_scored`

## How it showed

An encoder that has trained on all of 300 random labels gets a score above chance by more than its margin.

## Cause

That release held out no rows. The first start after it cannot tell, and holds out rows on which the encoders have
trained.

## Fix

None was tried. Counting all of an upgraded node's rows as trained would leave it without a score, and without rows on
which to decide a rollout, until new samples arrive. A `validation_file` gives a true score.
