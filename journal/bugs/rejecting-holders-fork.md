# Holders that reject a manifest lose the relays of their log

- State: fixed
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_publish.py::test_relay_passes_on_the_log_of_holders_that_reject_a_weights_manifest`, `tests/control/test_publish.py::test_distant_holders_that_reject_a_manifest_share_their_log_until_they_apply_it`, `tests/control/test_notices.py`

## How it showed

Two holders that were linked through a relay lacked the factory of a published encoder with a weights file. They rejected the manifest and kept the replaced log, which the relay dropped.

## Cause

A node [relayed the replaced log](weights-transfer-splits-encoder.md) only while a neighbour lacked blocks of the file. Nothing told it that a holder had rejected the manifest.

## Fix

A holder that has rejected the manifest, or that waits for its file, raises a notice for each replaced log that it runs (`control/notices.py`). It spreads through the mesh, and expires 20 rounds after its last renewal.
A node that hears it from two holders builds its overlay again, with that log. A notice has an age and no time, so that neither a wrong clock nor a restart can keep it alive.

## Cost

Each node reloads twice more, and the two logs share its budget meanwhile. The holders can fork until the first of those reloads. A single holder causes none, so a reinstalled node does not reload the fleet.
The manifest describes only the last four replaced definitions, and no aborted canary. Nodes of release 0.5.0 pass on no notice.
