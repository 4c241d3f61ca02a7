# An adapter that pads with NaN fails every request

- State: fixed
- Rank: 1
- Promises: P17, P101
- Scripts: `padding_adapter_fails_requests`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

With an adapter from 8 slots to a variable length, a ready node answered 500.

## Cause

The kernel heads sketch readings of a fixed shape, and judged that by the shape before the adapter.

## Fix

Padding counts as 0 in a sketch.

## Cost

None.

## Attempts that failed

None.
