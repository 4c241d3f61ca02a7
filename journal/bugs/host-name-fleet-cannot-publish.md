# After `enroll`, a fleet of 12,000 nodes with host names can publish nothing

- State: fixed
- Rank: 2
- Scripts: `host_name_fleet_cannot_publish`
- Found by: an independent model that tested manifests
- Tests: `tests/control/test_enrolled_wildcards.py`

## How it showed

An earlier commit had enrolled 12,000 nodes with UUIDs and host names. After `enroll` of the same inventory, the manifest had 335,709 bytes in place of 72,673, against a limit of 262,144. No release had this.

## Cause

`enroll` changes each node's `listen_address` from `0.0.0.0` to `[::]` if a link has a host name. The manifest stores that under the node's full id, and can neither omit nor group it.

## Fix

An enrolled node keeps `0.0.0.0` until its address or a link has a new host or an IPv6 literal. If its file is lost, `enroll` compares with the baseline.

## Cost

If such a node's earlier link has a name with only an IPv6 address, the operator must set `listen_address = "[::]:PORT"` in the directory's file. `enroll` keeps that.
