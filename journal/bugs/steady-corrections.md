# Under steady relabelling, a kill of the trainer ends the model at once

- State: fixed
- Rank: 2
- Scripts: `steady_corrections_end_model_early`
- Found by: an independent model that tested serving
- Tests: `tests/runtime/test_model_repository.py::test_withdrawal_deadline_follows_the_oldest_correction_that_the_model_lacks`

## How it showed

Predictions got 503 after 0.1 s, although the oldest correction that the model lacked was under a round old.

## Cause

The server kept the deadline of the first correction until a model included all of them.

## Fix

It keeps a deadline for each correction, and applies the oldest that the model lacks.

## Cost

None.
