# While two holders reject an encoder, a cut-off node reloads repeatedly and reports `rejected`

- State: fixed
- Rank: 3
- Scripts: `cut_off_node_rejects_applied_manifest`
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_revert_status.py::test_cut_off_node_keeps_relaying_a_replaced_log_until_its_links_have_returned`

## How it showed

A node that had applied the manifest lost its only link. It reloaded 4 times in 70 rounds, and reported `rejected`, with "no link was up for 12 rounds under it".

## Cause

The [notice of the rejecting holders](rejecting-holders-fork.md) expired on it, so it began a trial without their log, which it reverted for lack of a link. The neighbours' requests for a weights file expire likewise.

## Fix

A node changes the replaced logs that it relays only once it has had a live link for 6 rounds.

## Cost

After an outage or a start, a node begins or ends such a relay 6 rounds after its first link. One whose links never last that long keeps its relayed logs until the next manifest.
