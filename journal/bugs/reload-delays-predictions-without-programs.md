# During a reload, a prediction without a program waits for the new model

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested random request histories on busy cores
- Tests: `tests/runtime/test_publisher.py::test_trainer_answers_from_the_previous_model_during_a_reload`

## How it showed

Two of 15,934 predictions took over 2 s. The one that was examined took 4.9 s, during a reload soon after a deletion.

## Cause

At a reload, the trainer discarded the model that the server still used, so a request without a program waited for the next one.
Here the programs were probably missing because a model does not wait over 2 s for them after a deletion.

## Fix

The trainer keeps the previous model until it publishes another. The server still decides whether that model answers.

## Cost

The previous model stays in the trainer's memory for that long.
