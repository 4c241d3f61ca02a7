# A removed `evict_oldest` is reported as applied and stays

- State: fixed
- Rank: 1
- Scripts: `removed_setting_stays_in_force`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_node_keys.py::test_key_with_which_a_node_was_installed_can_be_removed`, `tests/control/test_node_keys.py::test_inventory_can_return_to_its_first_values`, `tests/control/test_node_keys.py::test_keys_of_12000_nodes_with_long_ids_and_different_uplinks_fit`

## How it showed

A setting was added between `enroll` and the installation, and later deleted and published. The node kept it, and had 4,809 of 8,500 acknowledged samples.

## Cause

A manifest had only the keys that differed from the first enrolment, which need not be what was installed.

## Fix

`node_groups` has all published keys of each node but its links, grouped by value, and an absent key is a removal. Nodes are named by a hash of 6 bytes,
so the size does not depend on the ids. A default for all nodes would be smaller, but would erase the keys of a node that is enrolled after the manifest.
Links remain differences, and `enroll` records each link key that has ever changed. The script keeps all 8,500 samples.

## Cost

Each manifest grows by at least 6 bytes per node: 87 kB for 12,000 synthetic nodes with 800 different uplinks. Edits that were made only on a node's machine are replaced, unless an earlier release has enrolled it (upgrade-drops-installed-settings.md).
A link that is edited by hand, installed and edited back, with no command in between, is still missed.
