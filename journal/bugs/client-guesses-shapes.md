# The client pads a short reading, and refuses valid ones

- State: fixed
- Rank: 2
- Promises: P75, P90, P99
- Scripts: `client_answers_short_reading_with_bias`, `client_refuses_documented_inputs`, `client_misshapes_missing_readings`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/runtime/test_label_types.py::test_client_without_a_configuration_follows_the_nodes_shapes`, `tests/runtime/test_client_requests.py::test_mostly_missing_readings_keep_their_shape`

## How it showed

A row with 15 of 16 values got the head's bias. Mostly missing rows, complex readings for `[2, 16]`, big-endian floats
and NaN among class names were refused.

## Cause

Without a configuration, the client guessed the sensor's shape.

## Fix

It asks the node for the shape where the tensor depends on it, converts the byte order, and takes NaN as a missing row.

## Cost

One more request for such a call.

## Attempts that failed

Giving missing rows the shape of the shortest reading fixed only the missing rows.
