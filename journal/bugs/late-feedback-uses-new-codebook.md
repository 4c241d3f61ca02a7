# Feedback for a request from before a change of `beam_count` is stored under the new codebook

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that tested the clients, from the code
- Tests: `tests/runtime/test_reload.py::test_feedback_for_a_request_under_another_beam_count_is_refused`

## How it showed

A node in the test's process answered a request, reloaded with twice the beams, and stored the request's beam index as one of the new codebook.

## Cause

The log of requests outlasts a reload, and an index does not say which codebook it belongs to.

## Fix

A logged request has the beam counts under which it arrived. The trainer answers 409 if its own differs. The server cannot decide that, since it serves the earlier model during a reload.

## Cost

A radio that already measured the new codebook loses the labels of its requests to the earlier model.
