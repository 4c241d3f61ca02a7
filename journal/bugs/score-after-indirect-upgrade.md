# `held_out_score` stays too high after an upgrade from 0.1.0 through a later release

- State: fixed
- Rank: 3
- Promises: P112
- Scripts: none
- Found by: the work on score-after-first-release.md
- Tests: `tests/migrations/test_held_out.py::test_only_later_samples_are_scored_if_the_history_is_unknown`

## Resolution

Samples of unknown history count as trained. See [the held-out state](../held-out-state.md). The rest describes 0.4.0.

## How it showed

As in score-after-first-release.md. P112 states this exception.

## Cause

Those releases rewrote the model without a record of its trained rows, so it cannot be told from one that began there.
Distrusting all such models would leave every upgraded node without a score. A `validation_file` gives a true one.
