# `export` fails for a task that predicts an integer index

- State: fixed
- Rank: 3
- Promises: P148
- Scripts: `export_fails_for_argmax_task`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_exported_sizes.py::test_task_that_returns_integer_indices_is_exported`

## How it showed

A task whose `convert_outputs` returns `argmax` served, and 0.3.0 exported it.

## Cause

An earlier fix compares the trace with the node's answer, but only the node cast and reshaped that result.

## Fix

The trace does so too.

## Cost

None.

## Attempts that failed

None.
