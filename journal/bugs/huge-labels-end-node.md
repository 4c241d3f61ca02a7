# Regression labels of 1e20 end the node

- State: fixed
- Rank: 1
- Scripts: `regression_fill_values_end_node`
- Found by: an independent model that tested the clients
- Tests: `tests/node/test_live_score.py::test_huge_regression_labels_do_not_stop_a_node`

## How it showed

The trainer raised "cannot convert float NaN to integer", and again after each restart.

## Cause

The live score took float32 norms of the predictions, which overflow from 1.8e19.

## Fix

Its distances are computed in float64, and a step is limited to a million units.

## Cost

Those distances take twice the memory. Their time was not measured.
