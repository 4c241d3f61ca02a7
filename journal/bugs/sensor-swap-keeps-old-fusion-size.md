# After a swap of all sensors and a new `embedding_size`, every prediction gets 500

- State: fixed
- Rank: 2
- Promises: P138
- Scripts: `sensor_swap_keeps_old_fusion_size`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/node/test_documented_changes.py::test_swap_of_all_sensors_with_another_embedding_size_trains_a_new_model`

## How it showed

The node was ready, and failed also after a restart.

## Cause

The private parameters were deleted only if a remaining sensor had a new encoder.

## Fix

They are also deleted if no sensor remains.
