# A published port moves the default `http_address` only in the fleet directory

- State: fixed
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_node_keys.py::test_directory_has_the_http_address_of_a_node_whose_port_is_published`, `tests/control/test_publish.py::test_first_manifest_leaves_the_directory_with_the_http_address_of_a_node_whose_port_changes`

## How it showed

After a published change of a node's port, its file in the fleet directory had another `http_address` than the node, so `status --fleet` and `--via` missed it.

## Cause

`enroll` derives the default from the port, which is right for copied files (moved-node-keeps-http-port.md). A manifest does not carry `http_address`, since a reload keeps the listener.

## Fix

Once the directory has a manifest, `enroll` leaves an enrolled node's `http_address` as it is. Before that, it cannot know whether the change will be copied or published, so it records the replaced defaults.
`publish` asks at each of those once, and writes one at which the node answers back to its file.

## Cost

In a fleet with a manifest, a node keeps its HTTP port until the inventory names another. A node that is down during the first `publish` is corrected by a later one.
The file of a node on another machine keeps the new default, which is a loopback address and so reaches that node in neither case.
