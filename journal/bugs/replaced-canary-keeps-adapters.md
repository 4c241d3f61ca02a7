# A canary's adapters reach all nodes when a second canary drops its `input_shape`

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that read the code of manifests
- Tests: `tests/control/test_commands.py::test_canary_that_returns_to_the_stable_input_shape_ends_the_adapters_of_the_replaced_one`

## How it showed

A canary changed an `input_shape`, with an adapter in each node's file. A second one returned to the stable shape, and the nodes outside the group got that adapter for their stable encoder.

## Cause

Adapters were withheld only while the open canary had another shape, and only an abort removed them from the files.

## Fix

A canary that returns to the stable shape restores the adapters as an abort does, except those that the operator has edited since.

## Cost

The files change before the manifest is sent. If that fails and the first canary is promoted instead, the operator must add its adapters again; a warning names each file.
