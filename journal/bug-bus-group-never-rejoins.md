# Buses that fill their slots with each other never link to the fleet again

- State: open: A group of buses that have filled all their `max_candidate_links` with each other (at least seven, by default) stops searching, and stays apart from the fleet until one of those links fails.
- Rank: 2
- Promises: P18, P126
- Scripts: `bus_group_never_rejoins`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_liveness.py::test_buses_that_have_filled_their_slots_with_each_other_link_to_a_returning_candidate`

## How it shows

Seven buses each list a rooftop and the next three buses. The rooftop is out of range and returns. No bus asks it again, and the two logs stay forked.

## Cause

A bus stops searching once it has requested `max_candidate_links` links, wherever they lead.

## A fix to try

None has been tried. An offer could say whether its sender has candidates itself. A bus with only such links would keep searching, and replace one of
them with a stationary candidate. That would not join two full groups that list only buses, and the replaced link may be another bus's only one.
