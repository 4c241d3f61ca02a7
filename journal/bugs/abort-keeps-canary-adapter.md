# A canary's adapter feeds the stable encoder

- State: fixed
- Rank: 1
- Scripts: `abort_keeps_canary_adapter`, also with `--variant all` and `--variant factory`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_commands.py::test_adapter_for_a_canarys_input_shape_applies_only_with_that_shape`, `tests/control/test_commands.py::test_installed_adapter_from_another_shape_outlasts_a_first_canary`

## How it showed

A canary had another `input_shape`. After the abort its nodes kept the adapter, and the score fell from 98 to 26. A node outside the group that was prepared for the promotion fell to 24.

## Cause

An abort restored `adapters` only if the node also lost a sensor, and a node's keys applied whichever revision it ran.

## Fix

For a sensor whose shape the canary changes, `stable_keys` has each node's earlier adapter. It applies outside the group, and after an abort, which also writes it to the node's file in the directory.

## Cost

Such an adapter cannot change outside the group while the canary is open. If no command has seen the earlier adapter, one from the stable shape counts as the canary's, and any other stays.
