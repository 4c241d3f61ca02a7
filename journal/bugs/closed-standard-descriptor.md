# A node with a closed standard descriptor exits with 1

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested situations from public bug reports
- Tests: `tests/cli/test_node.py::test_node_serves_and_stops_with_closed_standard_descriptors`

## How it showed

`sheafmesh node CONFIG 2>&-` failed at every start.

## Cause

The mailbox's socket took descriptor 2, and log lines were decoded as publications.

## Fix

The command first opens /dev/null for each closed one.

## Cost

None.
