# A stopping trainer keeps a model with deleted samples in service

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the core, with a recorded history
- Tests: `tests/runtime/test_publisher.py::test_stop_of_the_driver_is_published_at_once`, `tests/runtime/test_model_repository.py::test_orphaned_model_answers_only_while_the_store_and_the_trainer_allow`

## How it showed

Two of 1,262 answers came from such a model 2.2 rounds after the deletion's answer, and 2.4 s after a SIGTERM of the trainer.

## Cause

The deadline applied once the link had closed, which a stopping trainer does last.

## Fix

The trainer publishes that its driver is stopping, and the server then treats the model as orphaned.

## Cost

None.
