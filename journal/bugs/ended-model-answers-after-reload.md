# A model that ended for withdrawn samples answers again after a reload

- State: fixed
- Rank: 3
- Scripts: none (history seeds 48731 and 48977)
- Found by: an independent model that tested the server's and the trainer's fixes
- Tests: `tests/runtime/test_model_repository.py::test_model_that_ended_for_withdrawn_samples_stays_ended`, `tests/runtime/test_model_repository.py::test_restart_of_the_server_does_not_extend_a_model_with_withdrawn_samples`

## How it showed

During a reload, the model ended two rounds after a correction. The new driver then served the stored model of the same round until its first commit.

## Cause

The server forgot the withdrawal's deadline with the model, and gave the stored model a new one.

## Fix

The server refuses a model that lacks a withdrawal and reflects no more of them than the one that it ended.

A new server knew neither that model nor the deadline of the current one, so each restart gave a model two more rounds. The mailbox now holds both, in memory that outlives the server.

## Cost

Such a node answers 503 until its first commit. So does one whose server restarts after the deadline while its trainer is merely slow. [A restart of the whole node](ended-model-answers-after-restart.md) has its own fix.
