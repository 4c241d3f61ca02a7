# The status after a reload is the stopped driver's

- State: fixed
- Rank: 3
- Scripts: `status_reports_ready_after_reload`
- Found by: an independent model that tested request histories
- Tests: `tests/runtime/test_model_repository.py::test_status_describes_the_model_that_answers`, `tests/runtime/test_supervisor.py::test_status_and_pin_after_a_restart_of_the_trainer_agree_with_the_predictions`

## How it showed

For 8 rounds the status said ready with 300 samples, while the node had none and answered 503. After a restart of the
trainer, it listed a task as unavailable that answered.

## Cause

The lifecycle, the publisher and the server each decided which model answers.

## Fix

The current driver always gives the status. The server replaces its `round`, `is_ready`, `tasks` and `unavailable_tasks`
from `ModelRepository`, and exports the metrics `round` and `ready`. That deleted `limit_status` and the hand-over.

A first version left `served_sources` and `earlier_models` to the new driver, and exported `ready` without a trainer. A check of
random histories found both: a status had the previous model's round and no sources. Both fields now come with the model.

## Cost

The server decodes and encodes each status. A manifest can be `applied` while the previous model still answers.
