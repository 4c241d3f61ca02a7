# The client's `evaluate` scores 0 if the node has another beam count

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested users' code and data, as a lead
- Tests: `tests/runtime/test_client_evaluation.py::test_node_with_another_beam_count_is_refused`

## How it showed

After a reload changed `beam_count`, a client with the earlier configuration returned a score of 0, or raised `IndexError`.

## Cause

Only the size of a list of classes was compared with the answer's.

## Fix

The size is compared for every built-in task, and a difference raises `NodeRequestError`.

## Cost

None: it is one comparison for each task.
