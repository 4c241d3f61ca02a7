# Each start verifies the published files on the event loop

- State: fixed
- Rank: 3
- Scripts: none
- Found by: a model that tried the leads of serving
- Tests: `tests/runtime/test_reload.py::test_stored_blocks_are_not_verified_on_the_event_loop`

## How it showed

The verification took 0.2 CPU s for 20 MB, and 1.5 s for 100 MB. The trainer's event loop was blocked for that time.

## Cause

The manifest agent's constructor gives the node its stored manifest, which hashes every stored block of the manifest's files.

## Fix

A thread constructs the agent, before the event loop uses the new driver. The start takes as long as before.
A manifest that arrives later still has the stored blocks of its new files verified on the loop.

## Cost

One short-lived thread for each start.
