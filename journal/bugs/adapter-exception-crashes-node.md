# One stored reading on which an adapter raises crashed the node at every start

- State: fixed
- Rank: 1
- Promises: P107, P108
- Scripts: `adapter_exception_crashes_node`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_user_code_failures.py::test_stored_reading_on_which_the_adapter_raises_costs_only_that_reading`, `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

A node with a second sensor exited in each round after one implausible position.

## Cause

The code head's fit called the adapter without a guard. It also crashed on readings of variable length that an adapter
reduces to a few values.

## Fix

`adapt_stored_readings` isolates the failing rows, which count as missing. In a request, an adapter gets zeros for a missing
reading.

## Cost

Not measured.
