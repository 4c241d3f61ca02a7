# A reload reads the wall clock again

- State: fixed
- Rank: 3
- Scripts: `reload_adopts_stepped_wall_clock`
- Found by: an independent model that tested long runs
- Tests: `tests/runtime/test_reload.py::test_mesh_time_continues_after_a_step_of_the_wall_clock`

## How it showed

After a step of the wall clock by a day, a manifest during a link outage moved the node's round by a day.

## Cause

Each driver built its `MeshClock` from `time.time()`.

## Fix

`MeshClock.continue_from` takes the time and the state of the predecessor's clock, unless the epoch or the round length
has changed. A restarted trainer is a boot, and still reads the wall clock.

## Cost

A reload no longer corrects the unconfirmed clock of a node whose wall clock was wrong at its start.
