# A link that is added, installed and removed by hand stays in force

- State: fixed for fleets whose keys and links compress to 16 KiB; open for larger ones, and for any key of a node that release 0.5.0 has enrolled
- Rank: 3
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_node_keys.py::test_link_with_which_a_node_was_installed_can_be_removed`, whose case of a large fleet is expected to fail

## How it showed

A link was added to `nodes/ID/node.toml`, installed, and deleted again with no `enroll` or `publish` in between. The node kept it under every manifest.

## Cause

A manifest had only the links that a command had seen change.

## Fix

The manifest has all links of the nodes in its groups, while they fit in `MAX_LINK_BYTES`.

## Cost

A manifest grows by up to 16 KiB. It replaces links that were edited only on a node's machine, and links that were copied there after it.

## What stays open, and why

No command has seen the edit, so the directory is the same with and without it, and so is the manifest. That must therefore describe every node's value.

For a node of release 0.5.0 no fix is possible. The directory lacks the key and the machine's file has it in two cases: it was installed and then deleted in the directory, or it was added only on the machine.
The first must end the key, and the second must keep it (upgrade-drops-installed-settings.md). Every file is the same in both.

Another model checked this argument, and agrees for any fix that infers the operator's intent. It ran both cases with release 0.5.0, the first even with an `enroll` before the deletion, and `diff -r` found
no difference in the fleet directories or on the machines. "No fix is possible" holds only in that sense: the operator knows which case it is, so a command that declares the directory's file complete would do, and was not built.
For one key the present commands suffice: add it to the directory's file, `enroll`, delete it and `publish`. That removed `max_guest_links` from a running node that 0.5.0 had enrolled.

For a large fleet's links a fix is possible, and was not built. All links of 12,000 nodes take about 600 kB, above the manifest's limit. They could spread as a file, like weights, but every node would then
transfer that after each change of a link. A filter of 16 bits per link would fit, but could only remove a link, and restore neither a link nor an address.
Links that are edited in the inventory, as the manual says, are not affected, since `enroll` sees each change.
