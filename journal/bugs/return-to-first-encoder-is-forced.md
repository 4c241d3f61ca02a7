# A node without earlier files skips the comparison of an encoder from before the upgrade

- State: open
- Rank: 3
- Scripts: none
- Found by: an independent model that read the code of manifests
- Expected to fail: `tests/control/test_change_sequences.py::test_node_without_earlier_files_compares_a_second_attempt_at_an_upgraded_fleets_encoder`

## How it showed

In-process, release 0.5.0 replaced encoder A with B. After the upgrade, the operator returned to A, and later published B again. A node that had lost its disk and its `fleet.earlier-*.toml` in between served B without a comparison.
A node with those files kept A.

## Cause

A manifest of 0.5.0 has no history, so the next one's starts at B. In it, A is a change and the second B its rollback.

## Why it stays open

A fleet that has started with B, tried A and rolled it back has the same manifests, and there the node must skip the comparison (wiped-node-ignores-rollback.md). Only the earlier files tell the two apart.
`publish` could read the fleet directory's, but a node that is reinstalled from there has those too. Without them, the directory has only its last enrolled definition, which does not show whether it preceded B.
The node that `publish` uses could report its own files, if it is a holder; that was not built.
