# `samples list`, `export` and `relabel --since` do not reach a node by `--url`

- State: fixed
- Rank: 3
- Scripts: `samples_commands_ignore_url`
- Found by: an independent model that tested storage
- Tests: `tests/cli/test_copied_config.py::test_commands_reach_the_running_node_and_not_the_store_beside_the_copy`

## How it showed

Two commands lacked the option. `relabel --since --url` took its ids from the store beside the copy, and changed 100 of
300 samples.

## Cause

All three read only the local database.

## Fix

They use the HTTP API under the rule of [the other commands](copied-config-hides-node.md). An export collects its
pages in an anonymous file, and then uses the writer of a local export.

## Cost

An export over HTTP needs temporary space of its own size, and is not one transaction.
