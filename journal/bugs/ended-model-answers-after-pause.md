# A model that ended for withdrawn samples answers again when its trainer resumes

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested serving, as a lead
- Tests: `tests/runtime/test_model_repository.py::test_model_that_ended_while_the_trainer_was_paused_stays_ended`

## How it showed

On real processes, 300 samples were relabelled and the trainer was paused. Predictions got 503 after two rounds. When the trainer resumed, they got the replaced label for 0.7 s.

## Cause

The server only withheld the model while the trainer was silent. Any response put it back.

## Fix

The silence ends the model, as a trainer's exit does. The same run now gives 503 until the refit.
`test_model_with_withdrawn_samples_outlasts_its_deadline_only_while_the_trainer_responds` required the model's return. It now gets the trainer's response before the deadline.

## Cost

After a pause of the trainer or of the server beyond that deadline, the node answers 503 until it commits the refit. On a full disk, that needs space.
