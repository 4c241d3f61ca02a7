# A power cut of a node that has fetched a snapshot ends the testbed's shard

- State: fixed
- Rank: 3
- Scripts: `sheafmesh cluster scenarios/city-12000-streams.toml --seed 801`, on 80 machines
- Found by: [the run that measured where the time goes](../where-the-time-goes.md)
- Tests: `tests/cluster/test_disks.py::test_power_cut_destroys_unsynced_pages_and_keeps_every_synced_byte[snapshots/log]`

## How it showed

In round 45, one of 80 shards ended with `IsADirectoryError`, and its 150 nodes with it. The report then had two false `stale` violations, for a bus of that shard whose last deliveries were not recorded.

## Cause

The emulated power cut opened every name in the data directory as a file. A node keeps the blocks of large snapshots in a subdirectory.

## Fix

It now visits every file below the data directory, so the unsynced pages of those blocks are destroyed too. The other disk faults copy or erase the whole directory.

## Cost

None.
