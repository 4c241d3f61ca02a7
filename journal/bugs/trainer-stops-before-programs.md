# Predictions wait for the next trainer if one stops before its model's programs are compiled

- State: open: A model is published before its programs at a first start, and if their compilation is late. If its trainer is killed or hangs in that time, predictions wait for the next one, which took 13 s on overloaded cores. A reload and a SIGTERM are fixed.
- Rank: 3
- Scripts: none
- Found by: a model that traced [recorded runs](../load-checker.md) (load seeds 60412 and 60414)
- Tests: `tests/runtime/test_publisher.py::test_stopped_driver_waits_for_the_programs_of_a_published_model`, `tests/runtime/test_late_programs.py::test_prediction_does_not_wait_for_a_trainer_that_stopped_during_a_compilation` (an expected failure for SIGKILL)

## How it showed

Predictions took 10 s after a reload and a SIGTERM of the trainer, and 13 s after a hang and a kill.

## Cause

A reload waited for the last model's publication, and then discarded its compilation. An exit waited for neither. The server kept a model that only a trainer could run.

## Fix

Before a reload or an exit, the trainer waits for up to 20 s for the programs of the published model, and answers predictions meanwhile.

## What is open

After a kill, no process has those programs. The earlier model has ended or holds deleted labels, so the alternative to the early publication is 503 for the whole compilation, also under a healthy trainer.
We timed the general program alone, against it and two others, with default encoders. A first compilation took 0.09 against 0.23 s of CPU with one sensor, and 0.19 against 0.53 s with three. A refit's took 8 to 17 against 15 to 31 ms.
Compiling it first would thus only shorten that time, and not at a first start, which has no demand for others. We left the order.

## Cost

Such a reload keeps the node out of the mesh until the compilation ends. A stop of the whole node waits too, until the supervisor kills the trainer after 3.75 s. The store is closed by then.
