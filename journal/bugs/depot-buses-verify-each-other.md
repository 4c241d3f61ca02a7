# Empty buses that fill each other's slots report being in sync

- State: fixed
- Rank: 2
- Promises: P24, P27, P32
- Scripts: `depot_buses_verify_each_other`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/node/test_discovered_readiness.py::test_empty_buses_that_reach_only_each_other_are_not_in_sync`

## How it showed

Four new buses reached only each other. They reported being in sync on their own log, with an accuracy of 25 against the fleet's 78.
The fix for `bus_sensor_never_in_sync` had introduced this.

## Cause

A bus with `max_candidate_links` links ignored all its other candidates, including a holder that was out of range.

## Fix

A bus that has stopped searching ignores only the candidates that have answered since its start.

## Cost

If fewer than 16 buses hold a sensor, and nothing else does, candidates that have never answered keep them from reporting being in sync.
