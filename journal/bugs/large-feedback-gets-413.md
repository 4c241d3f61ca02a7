# Feedback for a request of nearly 16 MiB gets 413

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the serving path, from the code
- Tests: `tests/runtime/test_feedback.py::test_feedback_for_a_request_of_the_largest_size_is_stored`

## How it showed

A real node took a request of 1,024 rows just under the limit, and refused its feedback of 3 kB.

## Cause

The server adds the readings and the sample ids to the feedback, and the trainer applied the limit for a client's body to the result.

## Fix

Only the server limits a body's size. The trainer has no other client.

## Cost

None: the size of such a body is bounded by the limits of the request and of the feedback.
