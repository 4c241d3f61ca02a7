# With a copy of `node.toml`, `ingest` and `samples delete` succeed and never reach the node

- State: fixed, except for the copies under Limit, for which no fix is possible
- Rank: 1
- Scripts: `ingest_writes_beside_copied_config`, `started_copy_takes_commands`, `failed_start_of_copy_takes_commands`
- Found by: an independent model that tested the known issues
- Tests: `tests/cli/test_copied_config.py`, `tests/cli/test_undetected_config_copy.py`

## How it showed

`ingest` printed "Stored 200 samples", and the node got none. `samples delete --all` exited with 0, and the node kept
all.

## Cause

`open_node` created and used `data_directory` whenever no process had locked it.

## Fix

`runtime/node_location.py` decides for `ingest`, `samples` and `backup`. A node that answers at `http_address` gets the
request, and a listener that cannot be identified ends the command. Only `ingest` creates a store.

Each start links to the node's directory (`runtime/daemon/start_record.py`), in the user's state directory and in `/var/tmp`, or under the systemd unit in `/var/cache/sheafmesh`.
While the newest link's target exists, any other directory needs `--installed`, unless a node runs from it. A link in the user's directory alone missed the nodes of other users.
A start also writes its host, its directory's path and that directory's inode to `identity.key.location.json`. A directory with another inode, and another host or path, is a copy.
A first version accepted each directory that had once run the node. It also recorded a `--single-process` start that then found the ports in use,
so the copy took `ingest`, and the stopped node refused it.

A directory without `identity.key.state` and without a committed round may be a copy or a new node. It also needs `--installed` if:

- `listen_address` is not loopback. The node may then be on any machine, or under another user.
- It lies in the fleet directory, and its `identity.key` has been moved away.

An earlier fix compared the inventory's address with those of the machine. It missed each copy outside the fleet directory, and each stopped node on the same machine.

## Cost

Each command first connects to `http_address`. In a fleet of several machines, a command before a node's first start needs `--installed`, which is an upgrade step for installation scripts.
A node writes a file beside its identity, and up to three symbolic links outside its directory. Another local user who knows the fleet's public key can add a link, and so make commands ask for `--installed`.

After a start from a copy, the stopped original needs `--installed` until it starts again or the copy is deleted. So does a whole directory that is restored to another host or path.

## Limit

A command can read only its machine. In each of these cases, all that it can read is the same as in a case that the manual accepts, so no rule refuses one and accepts the other:

| the copy | equals |
| --- | --- |
| Of a loopback node that has never started. | The directory of the README's first `ingest`. Which one will start is not yet decided. |
| Of a node that has started only under a release up to 0.5.0, with its state file or trained store. | The stopped node that an upgrade backs up. The first start ends this case for later copies. |
| The directory that a node has left for another machine, or a block-level clone of its machine. | The same directory before the move. |
| Made before a loopback node's first start, if that node's sandbox hides all its links. | The first case. Commands that can read no link include those outside a container, and another user's once the system has cleaned `/var/tmp`. |

If the node answers at `http_address`, it gets the command in all four cases.
