# A running client's class indices are stored as other classes if they are strings

- State: fixed
- Rank: 2
- Scripts: `text_indices_skip_class_order`
- Found by: an independent model that tested the clients
- Tests: `tests/runtime/test_client_class_order.py::test_class_index_as_text_is_refused_for_another_class_order`

## How it showed

After a reordering, a client that had started before it sent the label `"0"`, its `car`. The node stored `bus`.

## Cause

The client sent its order of the classes only with labels that are not text, but a node reads a number in text as an index too.

## Fix

It also sends that order if a string is a number and none of its class names, in samples, relabellings and feedback.

## Cost

None.
