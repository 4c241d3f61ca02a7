# Relays drop the log that holders run while they wait for a weights file

- State: fixed while the relays' own transfer lasts
- Rank: 2
- Scripts: `weights_transfer_splits_served_encoder`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_replaced_revisions.py::test_relay_keeps_the_log_that_holders_run_while_their_files_are_incomplete`

## How it showed

Two holders that were linked through a relay forked for the whole transfer, and both reported `is_in_sync`.

## Cause

A node without the sensor applies the manifest at once, and relayed only the logs of its present revisions.

## Fix

It also relays the replaced log until its own blocks of the file are complete, and then builds its overlay again. It passes on each block at once, so the holders behind it finish at about that time.

## Cost

A second reload of each relay, and the two logs share its budget meanwhile. A node that has the whole file no longer relays the replaced log, so holders that lag behind it, or that reject the manifest, are cut off from each other.
