# A cleared inventory cell keeps its value

- State: fixed
- Rank: 2
- Promises: P122, P123
- Scripts: `enroll_keeps_cleared_cells`, `dry_run_omits_changed_nodes`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cli/test_credentials.py::test_cleared_cell_restores_the_default_and_keeps_the_operators_value`, `tests/cli/test_credentials.py::test_dry_run_names_changed_links_and_addresses`

## How it showed

A mistaken `beam_count` could not be undone, and the node answered 503. `--dry-run` also omitted changed neighbours,
addresses and budgets.

## Cause

`enroll` could not tell its own earlier value in `node.toml` from one that the operator added.

## Fix

`enrolled-cells.toml` records the cells. It is a file of its own, since earlier releases refuse unknown keys in the
registry. Values from before that record count as the operator's.

## Cost

None.

## Attempts that failed

None.
