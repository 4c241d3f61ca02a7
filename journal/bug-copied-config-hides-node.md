# With a copy of `node.toml`, `ingest` and `samples delete` succeed and never reach the node

- State: fixed if the node answers, or the fleet directory places it on another machine; open for `ingest` with any other copy
- Rank: 1
- Scripts: `ingest_writes_beside_copied_config`
- Found by: an independent model that tested the known issues
- Tests: `tests/cli/test_copied_config.py`
- Expected to fail: `tests/cli/test_undetected_config_copy.py`, for a stopped node on the same machine

## How it showed

`ingest` printed "Stored 200 samples", and the node got none. `samples delete --all` exited with 0, and the node kept
all.

## Cause

`open_node` created and used `data_directory` whenever no process had locked it.

## Fix

`runtime/node_location.py` decides for `ingest`, `samples` and `backup`. A node that answers at `http_address` gets the
request, and a listener that cannot be identified ends the command. A configuration of another machine is refused: its
`http_address` is not local, or it lies in the fleet directory with an inventory address that is not local and has never
started there. So is one in the fleet directory whose `identity.key` has been moved away.
Only `ingest` creates a store.

One case has no signal: a stopped node on the same machine, or a copy outside the fleet directory whose node is
elsewhere and listens on loopback. That copy has the same files as a new node before its first start, into which
`ingest` must work. The command's output names the directory.

## Cost

Each command first connects to `http_address`. To fill a node's directory before it is installed on another machine,
copy it out of the fleet directory first.
