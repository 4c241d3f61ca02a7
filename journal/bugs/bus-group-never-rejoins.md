# Buses that fill their slots with each other never link to the fleet again

- State: fixed
- Rank: 2
- Promises: P18, P126
- Scripts: `bus_group_never_rejoins`, `wired_bus_pair_stops_search`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_detached_groups.py`

## How it showed

Seven buses each list a rooftop and the next three buses. The rooftop was out of range and returned. No bus asked it
again, and the two logs stayed forked.

## Cause

A bus stopped searching once it had requested `max_candidate_links` links, wherever they led.

## Fix

The hellos and offers of buses and their hosts carry a root: the lowest number within six hops, where a stationary
node has 0 and a bus a hash of its id. A bus whose root is not 0 keeps searching, and replaces its newest link with a
candidate that offers a lower root. No node with the lowest root gives up a link, so the links settle. Two groups
without a stationary node join only if the one with the higher root lists the other.

## Cost

7 bytes in each such hello. A bus that reaches no stationary node spends up to 4% of its budget on link requests. A lost
root lingers for up to six rounds, which delays the search after a short outage.

## Attempts that failed

One bit for "this node is stationary" was considered. It would not join two groups that list only buses.

At first any link to a peer counted as stationary, so two wired nodes on one vehicle stopped the search.
