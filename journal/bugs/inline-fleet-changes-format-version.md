# A fleet table in `node.toml` gets `format_version` 3 by default

- State: fixed
- Rank: 2
- Promises: P118, P152
- Scripts: `inline_fleet_changes_format_version`
- Found by: an independent model that tested upgrades
- Tests: `tests/cli/test_earlier_fleets.py::test_definition_in_node_toml_without_a_format_version_has_version_2`

## How it showed

An upgrade with unchanged files opened a rollout of all encoders.

## Cause

Only the loader of `fleet.toml` applied the documented default of 2.

## Fix

Both apply it.

## Cost

A node that release 0.3.0 has moved to version 3 in this way must now state that version, or it rolls back to 2.
