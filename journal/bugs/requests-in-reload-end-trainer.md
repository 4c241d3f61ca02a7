# Requests during a reload for another input shape end the trainer

- State: fixed
- Rank: 3
- Scripts: `requests_in_reload_end_trainer`
- Found by: an independent model that tested the clients
- Tests: `tests/model/test_reservoir.py::test_request_with_an_earlier_input_shape_is_left_out`

## How it showed

With `encoder.trains_on_requests`, the trainer ended with `ValueError` 512 requests after such a reload, and was restarted.

## Cause

The server sampled requests that the previous model answered, and the reservoir concatenated both shapes.

## Fix

The reservoir drops rows of another shape.

## Cost

None: those rows could not train.
