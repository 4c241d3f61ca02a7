# Each reload keeps the previous node in memory

- State: fixed
- Rank: 2
- Scripts: `reload_leaks_whole_node`
- Found by: an independent model that tested long runs
- Tests: `tests/runtime/test_reload.py::test_earlier_drivers_are_freed`

## How it showed

With a buffer of 64 MiB, the trainer grew by 95 MiB for each `publish`.

## Cause

Each driver held its successor, and `serve_http` held the first. aiohttp also keeps the handlers of each application
with a middleware in a global cache of 1,024 entries.

## Fix

No driver refers to another: `TrainerApi` has the current one, and one application serves them all. The lifecycle
collects garbage until every stopped node is freed. One collection at the hand-over was tried first, and did not free
all nodes of three quick reloads.

## Cost

A few full collections after a reload, at intervals that start at a round and double.
