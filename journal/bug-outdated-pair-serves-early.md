# Two outdated nodes answer before the timeout

- State: open: Two nodes that were down for 30 rounds, and restart cut off from the fleet, answer from their outdated disks before the timeout.
- Rank: 2
- Tests: `tests/node/test_external_record.py::test_disk_age_is_known_while_mesh_time_leads_every_wall_clock[30-False]`

## What is known

It passed at ed362c3f. The likely cause is the rule that ends the 503s after a total blackout when the disks agree. That is not confirmed.
