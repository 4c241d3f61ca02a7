# An output without recent labels is answered as 0

- State: fixed
- Rank: 2
- Promises: P110, P112
- Scripts: `output_without_recent_labels_answers_zero`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/data/test_partial_labels.py::test_output_without_recent_labels_reaches_the_head_after_a_restart`

## How it showed

After 4,200 rows without one of two regression labels, the node answered 0 dBm where -70 was due, at a status of 100.

## Cause

The head, the buffer and the loader took the newest rows with any label of the task.

## Fix

The head and the buffer keep the newest rows of each output. If no loaded row has an output, the loader probes the rest
of the store for it.

## Cost

A head with sparse labels fits on more rows, up to the whole buffer.

## Attempts that failed

None.
