# A published port moves the default `http_address` only in the fleet directory

- State: open: After a published change of a node's port, its file in the fleet directory has another default `http_address` than the node; put `http_address` in the inventory first.
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_node_keys.py::test_directory_has_the_http_address_of_a_node_whose_port_is_published`

## Cause

`enroll` derives the default from the port, which is right for copied files. A manifest does not carry `http_address`.
