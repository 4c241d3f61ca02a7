# With a copy of `node.toml`, `ingest` and `samples delete` succeed and never reach the node

- State: fixed, except for the copies under Limit, for which no fix is possible
- Rank: 1
- Scripts: `ingest_writes_beside_copied_config`, `started_copy_takes_commands`, `failed_start_of_copy_takes_commands`, `absolute_identity_hides_copy`
- Found by: an independent model that tested the known issues
- Tests: `tests/cli/test_copied_config.py`, `tests/cli/test_undetected_config_copy.py`; expected to fail: `tests/cli/test_undetected_config_copy.py::test_directory_that_the_node_has_left_for_another_machine_takes_no_command`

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
The file also has the data directory's relative path, since a copy with an absolute `identity_file` shares the node's other records.
A first version accepted each directory that had once run the node. It also recorded a `--single-process` start that then found the ports in use,
so the copy took `ingest`, and the stopped node refused it.

A directory without `identity.key.state` and without a committed round may be a copy or a new node. It also needs `--installed` if:

- `listen_address` is not loopback. The node may then be on any machine, or under another user.
- It lies in the fleet directory, and its `identity.key` has been moved away.

An earlier fix compared the inventory's address with those of the machine. It missed each copy outside the fleet directory, and each stopped node on the same machine.

## Cost

Each command first connects to `http_address`. In a fleet of several machines, a command before a node's first start needs `--installed`, which is an upgrade step for installation scripts.
A node writes a file beside its identity, and up to three symbolic links outside its directory. Another local user who knows the fleet's public key can add a link, and so make commands ask for `--installed`.

After a start from a copy, the stopped original needs `--installed` until it starts again or the copy is deleted. So does a whole directory that is restored to another host or path, and an edited `data_directory` while the earlier one has a store.

## Limit

A command can read only its machine. In each of these cases, all that it can read is the same as in a case that the manual accepts, so no rule refuses one and accepts the other:

| the copy | equals |
| --- | --- |
| Of a loopback node that has never started. | The directory of the README's first `ingest`. Which one will start is not yet decided. |
| Of a node that has started only under a release up to 0.5.0, with its state file or trained store. | The stopped node that an upgrade backs up. The first start ends this case for later copies. |
| The directory that a node has left for another machine, or a block-level clone of its machine. | The same directory before the move. |
| Made before a loopback node's first start, if that node's sandbox hides all its links. | The first case. Commands that can read no link include those outside a container, and another user's once the system has cleaned `/var/tmp`. |
| Made before a loopback node's first start, and now on another machine or beside a node whose directory has been renamed or unmounted since. | The first case, or a new installation after the node's directory was deleted. |
| Made on another machine with the node's host name and path. | The directory that is restored to its host and path. |
| Made before the first start of a node on another machine, with a backup as its data directory. | The documented restore on a new machine. |

If the node answers at `http_address`, it gets the command in all these cases.

## Check of the argument

Another model, which wrote none of the detection, checked the first four rows against the code and the manual. Each holds: a rule that refuses the copy also refuses a documented command.
Asking the node's peers would not help in the third case, since a stopped or cut-off node has to take commands too.
The list was incomplete. That model added the last three rows, from reading, and showed on real processes that a copy with an absolute `identity_file` took `ingest`. That copy can be detected, and now is.
