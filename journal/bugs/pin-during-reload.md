# A pin during a reload gets 400 from a node that answers

- State: fixed
- Rank: 3
- Scripts: `pin_is_refused_during_reload`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/runtime/test_supervisor.py::test_status_and_pin_after_a_restart_of_the_trainer_agree_with_the_predictions`

## How it showed

`models pin` without a round got "the node serves no model yet" after a reload or a restart of the trainer.

## Cause

The new driver had no model, and the previous one's was known only to the server.

## Fix

Such a pin waits until the new driver serves, or until the overlap ends.

## Cost

It pins the new driver's first model, whose round the answer gives, and can wait for 10 rounds.
