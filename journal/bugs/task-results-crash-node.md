# A task hook that returns a tensor crashed the node

- State: fixed
- Rank: 1
- Promises: P108
- Scripts: `tensor_targets_crash_node`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`, `tests/tasks/test_hook_results.py`

## How it showed

The node exited at its first labels, and at each start.

## Cause

`np.size` of a tensor is a method, and it was used outside the guard. Other hooks' results also left the guard unconverted.

## Fix

Each hook gets copies of its arrays. Its result is converted, and its shape checked, inside the guard.

## Cost

Not measured.
