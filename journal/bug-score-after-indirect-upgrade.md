# `held_out_score` stays too high after an upgrade from 0.1.0 through a later release

- State: given up: On a node that was upgraded from 0.1.0 to 0.2.0 or 0.3.0, `held_out_score` is too high while the encoders remember the samples of 0.1.0.
- Rank: 3
- Promises: P112
- Scripts: none
- Found by: the work on bug-score-after-first-release.md
- Tests: `tests/model/test_upgraded_scores.py::test_rows_that_trained_before_an_earlier_upgrade_are_not_scored`

## How it showed

As in bug-score-after-first-release.md. P112 states this exception.

## Cause

Those releases rewrote the model without a record of its trained rows, so it cannot be told from one that began there.
Distrusting all such models would leave every upgraded node without a score. A `validation_file` gives a true one.
