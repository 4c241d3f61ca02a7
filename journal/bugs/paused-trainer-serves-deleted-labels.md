# A paused trainer leaves deleted labels in service

- State: fixed
- Rank: 3
- Scripts: `paused_trainer_serves_deleted_labels`
- Found by: an independent model that tested serving
- Tests: `tests/runtime/test_model_repository.py::test_model_with_withdrawn_samples_outlasts_its_deadline_only_while_the_trainer_responds`, `tests/runtime/test_supervisor.py::test_model_that_learned_deleted_samples_ends_while_the_trainer_is_paused`

## How it showed

Five rounds after all samples were deleted and the trainer was paused, a deleted reading still got its label.

## Cause

The deadline applied only once the link had closed, and a paused trainer keeps it open.

## Fix

While the model lacks a withdrawal, the server probes the trainer's loop four times a second. After the deadline, the model
answers only within a round, or 2 s, of a response. An unconditional deadline would fail every node with late rounds.

## Cost

A trainer whose loop runs, but which cannot commit, still keeps its model in service.
