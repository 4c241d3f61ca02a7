# `status --mesh` counts 4 nodes in a fleet of 3

- State: fixed
- Rank: 3
- Scripts: `restarted_node_counts_twice_in_mesh_status`
- Found by: an independent model that checked clients' histories
- Tests: `tests/control/test_plane.py::test_node_that_restarts_during_a_survey_counts_once`

## How it showed

A node restarted after its report, and a late neighbour invited it again.

## Cause

A node remembers its waves only in memory.

## Fix

It joins no wave that started before its first round of sending.

## Cost

That wave misses the nodes that it can reach only through the restarted one.
