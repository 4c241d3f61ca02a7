# The status has `served_sources` `["pinned"]` without a `pinned_round`

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested clients and connectors, as a lead from a recorded run
- Tests: `tests/runtime/test_model_repository.py::test_status_has_the_pin_of_the_model_that_answers`

## How it showed

A status during an unpin had `pinned_round` null, while the pinned model still answered.

## Cause

The server took `served_sources` from the model that answers, and `pinned_round` from the trainer, which was one commit ahead.

## Fix

Both come from the model that answers. Without one, `pinned_round` is the trainer's.

## Cost

None: the server already had the value.
