# Two outdated nodes answer before the timeout, under rounds that are long past

- State: fixed
- Rank: 2
- Tests: `tests/node/test_external_record.py::test_disk_age_is_known_while_mesh_time_leads_every_wall_clock`, `tests/node/test_external_record.py::test_outdated_nodes_that_reach_the_fleet_only_through_each_other_catch_up_first`

## How it showed

Two nodes with slow wall clocks were down for 30 rounds, and restarted cut off from the fleet. They answered before the timeout. Release 0.4.0 waited for it.

## Cause

[The rule for blackouts](../local-faults-and-starts.md#blackouts) applied to them. Both clocks had resumed at the disks' last round and confirmed each other, 30 rounds behind the fleet.

## Fix

That rule needs a mesh time that shows the outage. Other nodes wait until the timeout for a neighbour with the fleet's time.

## What stays, by design

Two nodes with intact disks and right clocks still answer after 2 rounds, with `encoders_in_sync` false. They receive exactly what they would after a blackout
from which their other neighbours have not returned, and `test_fleet_that_restarts_without_one_node_is_in_sync_after_the_timeout` requires answers there. They serve the model that
they served before, and would serve after the timeout. A single cut-off node has done so since 0.4.0.

A count of the reachable holders could tell a small part from most of a fleet. We did not build it: the part would refuse for 4 more rounds, and then give the same answers.

## Cost

After a blackout that resets every clock, nodes near a link that is down wait for the timeout, as in 0.4.0.
