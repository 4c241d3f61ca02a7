# A holder keeps every weights file that it has run

- State: fixed
- Rank: 3
- Scripts: `replaced_weights_block_next_file --variant six`
- Found by: an independent model that tested manifests
- Tests: `tests/control/test_replaced_revisions.py::test_holder_without_space_keeps_at_most_four_replaced_weights_files`, `tests/control/test_replaced_revisions.py::test_holder_keeps_the_weights_file_that_it_has_last_served`

## How it showed

A holder with a volume of 60 MB rejected the sixth published weights file of 5 MB, for its free space. It still had all five earlier ones.

## Cause

A node wrote a `fleet.earlier-*.toml` for each definition that it replaced, deleted none of them, and kept the published weights files that they named.

## Fix

At each new manifest and each start, it deletes the definitions with a published file that no rollout can retain. It keeps the last encoder that it has served, and the last served one that is not withdrawn.
`identity.key.served` names those also after a wipe. The files up to the manifest's first encoder stay while there is space, since only they give the order of that time.

## Cost

A wiped node can fetch only those models and the manifest's last four. A pinned or saved model relies on the data directory's copy of its file.
