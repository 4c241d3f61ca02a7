# Without a manifest, a change to an enrolled draft counts as a rollback

- State: open: In a fleet without a manifest, a change to an encoder that was enrolled before the served one, but never installed, replaces the served model without a comparison; delete its `fleet.earlier-*.toml` files first.
- Rank: 2
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_change_sequences.py::test_draft_that_no_node_has_run_is_compared_without_a_manifest`

## Cause

`enroll` keeps each replaced definition. A node cannot distinguish one that no node ran from one that only it has missed, to which it must roll back.
