# One fast oscillator makes current disks look outdated

- State: fixed
- Rank: 2
- Promises: P17, P22
- Scripts: `clock_rate_drift_delays_restart`
- Found by: an independent model that tested the mesh
- Tests: `tests/node/test_external_record.py::test_disk_age_is_known_while_mesh_time_leads_every_wall_clock`

## How it showed

Mesh time led the wall clocks by 5 rounds. A node that was restarted at once, without a link, answered 503 for 6 rounds.

## Cause

Mesh time follows the fastest clock. A disk whose round was after the wall clock had no known age, and counted as outdated.

## Fix

The record outside the data directory holds the wall clock of the last commit. The age of an intact disk is the difference of two readings
of the node's own clock. In the script, the node now answers as soon as it has started.

## Cost

None beyond that record.
