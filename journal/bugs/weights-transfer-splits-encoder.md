# Relays drop the log that holders run while they wait for a weights file

- State: fixed
- Rank: 2
- Scripts: `weights_transfer_splits_served_encoder`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_replaced_revisions.py::test_relay_keeps_the_log_that_holders_run_while_their_files_are_incomplete`, `tests/control/test_publish.py::test_relay_passes_on_the_replaced_log_until_its_neighbours_have_the_weights_file`

## How it showed

Two holders that were linked through a relay forked for the whole transfer, and both reported `is_in_sync`.

## Cause

A node without the sensor applies the manifest at once, and relayed only the logs of its present revisions.

## Fix

Each node also relays the replaced log until it has the file and no neighbour has asked for that in 6 rounds, and then builds its overlay again.

## Cost

A second reload of each node, and the two logs share its budget meanwhile. Holders that reject the manifest, or that wait at two distant ends of the mesh, need [a further mechanism](rejecting-holders-fork.md).

## Attempts that failed

Relaying only while the node's own blocks were incomplete. The node that gets the upload has them all at once.

Beginning to relay only after a neighbour's request. The node may apply the manifest before that arrives.
