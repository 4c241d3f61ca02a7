# A restarted trainer waits for its programs while the server answers 503

- State: fixed
- Rank: 3
- Scripts: none
- Found by: a model, from a failure of `tests/runtime/test_supervisor.py` on overloaded cores
- Tests: `tests/runtime/test_publisher.py::test_restarted_trainer_does_not_wait_for_programs_beyond_the_previous_models_end`

## How it showed

A prediction got 503 after a kill of the trainer. The log does not show whether that trainer had a model yet, but the code allowed it, and the test shows it with a compilation that does not end.

## Cause

After a reload or a restart, the trainer assumed that the earlier model answers, and compiled for up to 20 s before it published its own. The earlier model ends after 10 rounds, two rounds after a correction, or at once after a restore.

## Fix

The mailbox has the time at which the server's model ends. A round before that, the trainer publishes its first model without programs.

## Cost

The trainer answers all predictions until that compilation ends.
