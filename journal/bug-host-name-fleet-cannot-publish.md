# After `enroll`, a fleet of 12,000 nodes with host names can publish nothing

- State: open
- Rank: 2
- Scripts: `host_name_fleet_cannot_publish`
- Found by: an independent model that tested manifests
- Tests: none

## How it showed

An earlier commit had enrolled 12,000 nodes with UUIDs and host names. After `enroll` of the same inventory, the manifest had 335,709 bytes in place of 72,673, against a limit of 262,144. No release had this.

## Cause

`enroll` changes each node's `listen_address` from `0.0.0.0` to `[::]` if a link has a host name. The manifest stores that under the node's full id, and can neither omit nor group it.

## Why it is open

No fix has been tried. `enroll` could keep an enrolled node's wildcard, or the manifest could group that key.
