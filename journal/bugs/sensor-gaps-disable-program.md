# A node whose samples often lack a sensor logs a traceback and predicts slowly

- State: fixed
- Rank: 3
- Promises: none
- Scripts: `sensor_gaps_slow_predictions`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_compiler.py::test_kernel_head_with_a_subset_of_the_sensors_gets_a_program`

## How it showed

The median request took 5.0 ms, against 3.2 in 0.3.0.

## Cause

A kernel head selected its sensors with a list index. The recorded program refuses that operator, since it may depend on
values.

## Fix

The head concatenates slices.

## Cost

None.

## Attempts that failed

None.
