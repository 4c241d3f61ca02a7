# With a copy of `node.toml`, `ingest` and `samples delete` succeed and never reach the node

- State: fixed, except for the copies under Open
- Rank: 1
- Scripts: `ingest_writes_beside_copied_config`, `started_copy_takes_commands`, `failed_start_of_copy_takes_commands`
- Found by: an independent model that tested the known issues
- Tests: `tests/cli/test_copied_config.py`, `tests/cli/test_undetected_config_copy.py`, whose case of another user is expected to fail

## How it showed

`ingest` printed "Stored 200 samples", and the node got none. `samples delete --all` exited with 0, and the node kept
all.

## Cause

`open_node` created and used `data_directory` whenever no process had locked it.

## Fix

`runtime/node_location.py` decides for `ingest`, `samples` and `backup`. A node that answers at `http_address` gets the
request, and a listener that cannot be identified ends the command. Only `ingest` creates a store.

A loopback node records the directory of its last start in the user's state directory (`runtime/daemon/start_record.py`). While that exists, any other directory needs `--installed`, unless a node runs from it.
A first version accepted each directory that had once run the node. It also recorded a `--single-process` start that then found the ports in use,
so the copy took `ingest`, and the stopped node refused it.

A directory without `identity.key.state` and without a committed round may be a copy or a new node. It also needs `--installed` if:

- `listen_address` is not loopback. The node may then be on any machine, or under another user.
- It lies in the fleet directory, and its `identity.key` has been moved away.

An earlier fix compared the inventory's address with those of the machine. It missed each copy outside the fleet directory, and each stopped node on the same machine.

## Cost

Each command first connects to `http_address`. In a fleet of several machines, a command before a node's first start needs `--installed`, which is an upgrade step for installation scripts.
A loopback node writes one symbolic link outside its own directory. A user without a home gets none; a first version created `~` in the working directory.

After a start from a copy, the stopped original needs `--installed` until it starts again or the copy is deleted.

## Open

Two copies of a loopback node count as new nodes if it has never started, or has started only under another user, without a writable home, or under an earlier release.
Refusing these would refuse the first `ingest` of every fleet on one machine. Without that record, a copy that includes `identity.key.state` or a trained store counts as the node's directory, as it must after a restore.
