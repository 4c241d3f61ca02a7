# `ingest --url` converts labels with a unit that a manifest has replaced

- State: fixed
- Rank: 1
- Scripts: `remote_ingest_ignores_published_unit`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cli/test_copied_config.py::test_copy_with_another_unit_changes_no_label`

## How it showed

After `power_unit` had been published as `db`, `ingest` and `samples relabel` with the fleet directory's `node.toml`
stored 200 of 200 labels wrongly, by up to 17 dB.

## Cause

The command converts labels with its own copy of `fleet.toml` and marks them as normalised. The request did not say how
it had converted them.

## Fix

`class_order` carries a digest of each task's conversion: a beam task's unit, or another task's factory and arguments.
The node refuses a different one. The command does not adopt the node's definition, since the operator's copy may be the
newer one, and a node must not name code for the operator to run.

## Cost

An outdated copy needs `enroll` first. A node of an earlier release ignores the digest.
