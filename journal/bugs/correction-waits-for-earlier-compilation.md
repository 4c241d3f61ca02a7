# A model with deleted samples answers until an earlier compilation ends

- State: fixed
- Rank: 3
- Scripts: none
- Found by: a model that traced a recorded run (load seed 60413)
- Tests: `tests/runtime/test_publisher.py::test_refit_after_a_deletion_does_not_wait_for_an_earlier_compilation`

## How it showed

On overloaded cores, the model of round 31 still answered 4 rounds after a relabelling. Each status in that time took 3 s, as it does while a committed model awaits its compilation.

## Cause

The timeout of 2 s applied only to a compilation that began after the refit. One that was already running kept its 20 s, and no later model could pass it.

## Fix

The publisher chooses the timeout while it waits.

## Cost

On such a node, the trainer answers all predictions until the refitted model is compiled.
