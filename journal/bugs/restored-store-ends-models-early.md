# After a restore, each deletion gives 503 until the next commit

- State: fixed
- Rank: 3
- Scripts: `corrections_after_restore_give_503`
- Found by: an independent model that recorded clients' requests
- Tests: `tests/runtime/test_model_repository.py::test_ended_model_does_not_shorten_the_withdrawal_timeout_of_a_restored_store`

## How it showed

A model had ended, since its trainer was killed just after a deletion, and the data directory was restored under the running server. From then on, each deletion on the ready node gave 503 at once.

## Cause

The server barred every model with at most the ended one's count of withdrawals, but a restored store counts from a lower number.

## Fix

The bar ends with the first model that the server accepts.

## Cost

None: a trainer never returns to an earlier stored model.
