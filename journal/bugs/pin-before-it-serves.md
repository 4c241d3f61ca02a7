# A pin is acknowledged while the replaced model answers

- State: fixed
- Rank: 2
- Scripts: `pin_is_acknowledged_before_it_serves`
- Found by: an independent model that tested request histories
- Tests: `tests/runtime/test_model_repository.py::test_orphaned_model_answers_only_while_the_store_and_the_trainer_allow`, `tests/runtime/test_publisher.py::test_pin_of_a_driver_that_does_not_serve_is_published_before_its_answer`

## How it showed

A pin got 200 from a restarted trainer, and the earlier model answered for two more rounds.

## Cause

Nothing told the server of a pin while the trainer served no model.

## Fix

A publication without a model carries the store's pin, and ends an orphaned model with another. A promotion ends it too.

A random history then showed an older model after an unpin that a stopping driver had committed, on a node without a pin. The
reload had superseded that commit's compilation. It now waits up to 3 s for it
(`tests/runtime/test_reload.py::test_last_model_is_published_before_the_next_driver_starts`).

## Cost

After such a pin, predictions get 503 until the trainer is ready. A reload can take 3 s longer.
