# A holder keeps every weights file that it has run

- State: open
- Rank: 3
- Scripts: `replaced_weights_block_next_file --variant six`
- Found by: an independent model that tested manifests
- Tests: `tests/control/test_replaced_revisions.py::test_holder_without_space_keeps_at_most_four_replaced_weights_files`

## How it showed

A holder with a volume of 60 MB rejected the sixth published weights file of 5 MB, for its free space. It still had all five earlier ones.

## Cause

A node writes a `fleet.earlier-*.toml` for each definition that it replaces, deletes none of them, and keeps the published weights files that they name.

## Possible fix

Keep only the files of the models that a rollout retains, which a wiped node needs. Until then, delete the old `fleet.earlier-*.toml` files beside `identity_file`, and restart the node.
