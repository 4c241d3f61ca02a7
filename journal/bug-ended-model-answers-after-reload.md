# A model that ended for withdrawn samples answers again after a reload

- State: fixed
- Rank: 3
- Scripts: none (history seeds 48731 and 48977)
- Found by: an independent model that tested the server's and the trainer's fixes
- Tests: `tests/runtime/test_model_repository.py::test_model_that_ended_for_withdrawn_samples_stays_ended`

## How it showed

During a reload, the model ended two rounds after a correction. The new driver then served the stored model of the same round until its first commit.

## Cause

The server forgot the withdrawal's deadline with the model, and gave the stored model a new one.

## Fix

The server refuses a model that lacks a withdrawal and reflects no more of them than the one that it ended.

## Cost

Such a node answers 503 until its first commit. A new server process does not know what an earlier one ended.
