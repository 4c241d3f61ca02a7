# A parameter of size 0 crashes the node at every start

- State: fixed
- Rank: 1
- Promises: P104
- Scripts: `empty_parameter_crashes_node`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

`nn.Parameter(torch.empty(0))`, the usual marker of a device, passed `enroll`, and the process exited in its first
rounds.

## Cause

It got a matrix in the layout, and the quantiser refuses an empty block.

## Fix

A tensor without values has no slot.

## Cost

None.

## Attempts that failed

None.
