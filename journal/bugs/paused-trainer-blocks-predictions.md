# Requests for a paused trainer block all predictions

- State: fixed
- Rank: 1
- Scripts: `paused_trainer_blocks_all_predictions`
- Found by: an independent model that tested serving
- Tests: `tests/runtime/test_paused_trainer.py::test_requests_that_wait_for_the_trainer_displace_no_others`, `tests/runtime/test_paused_trainer.py::test_call_gets_503_and_no_other_is_sent_until_the_trainer_answers_again`, `tests/runtime/test_paused_trainer.py::test_management_request_gets_503_only_once_the_trainer_is_silent`, `tests/runtime/test_paused_trainer.py::test_large_bodies_that_wait_for_the_trainer_displace_no_prediction`

## How it showed

With the trainer paused, 256 lidar requests timed out at their client. Every later prediction got 429.

## Cause

A call to the trainer had no timeout, and kept its share of the batch's limits. The slots for large requests and for
large bodies were shared likewise, and a `/v1` request that the trainer had accepted had no timeout either.

## Fix

`TrainerLink` has a queue with its own limits for each of the trainer's two threads. After 30 s without a reply, a queue's
calls get 503, and it sends no more until the trainer answers. A prediction releases its large body's slot once it is
queued, and the other routes have slots of their own. The proxy probes the trainer's loop during a request, and gives
up after 30 s of silence. A client that reads nothing of a response for 75 s is disconnected.

## Cost

One forward pass of over 30 s now gets 503. The server may hold more bodies: up to 256 MiB in each of the link's queues.
