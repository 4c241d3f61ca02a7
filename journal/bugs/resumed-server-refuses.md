# A server that was paused after a deletion answers 503

- State: fixed
- Rank: 3
- Scripts: `resumed_server_refuses_after_deletion`
- Found by: an independent model that recorded clients' requests under faults
- Tests: `tests/runtime/test_model_repository.py::test_server_that_resumes_after_the_deadline_answers_from_the_unread_refit`

## How it showed

A server was paused for 6 s just after a deletion. It answered its waiting predictions with 503, although the trainer had published a refitted model.

## Cause

It compared its deadlines with the clock before it read the mailbox, so its own pause counted as the trainer's silence.

## Fix

`ModelRepository.get_model` reads the mailbox before it reports that no model may answer.

## Cost

One read of the mailbox's message id for each request without a model. It was not timed.
