# Heads serve without one of the sensors for which they were fitted

- State: fixed
- Rank: 1
- Promises: P138, P146
- Scripts: `sensor_removal_serves_unfitted_heads`, `pinned_model_loses_sensor`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/node/test_documented_changes.py::test_swap_of_one_sensor_serves_nothing_until_the_heads_are_refitted`, `tests/node/test_documented_changes.py::test_no_answer_is_worse_after_a_change_or_its_reversal`

## How it showed

After a sensor was swapped, the stored model answered until the first refit. A pinned model did so for good, at a top-1
of 37 in place of 90.

## Cause

A stored model was cut to the remaining sensors, and its definition with it.

## Fix

The definition keeps the sensors of the fit. A model that has lost one serves only after a refit.

## Cost

A pin from before 0.4.0 that loses one of several sensors answers 503 until `unpin`. Later models have heads for subsets of their
sensors, and answer as they did a request without that sensor: 88 in the script (`tests/node/test_stored_heads.py`).
