# A wipe erases a small node's earlier models, and its score falls

- State: fixed
- Rank: 2
- Promises: P63, P174
- Scripts: `deleted_earlier_models_return`
- Found by: a test of [the fix for K6](few-labels-fall-below-best.md)
- Tests: `tests/simulator/test_few_labels.py::test_small_node_keeps_its_score_through_a_wipe`, `tests/node/test_slot_backup.py`

## How it showed

The shared encoder of the fault-free fleet 10 gets worse for a node with 77 labels. Its earlier models keep it within 2 points. After
a wipe in round 30 it lost 3.7. A large node's dip in the audit, first listed here, had [another cause](new-rows-redraw-kernel-centres.md).

## Cause

The earlier models were only in the data directory, and the log keeps no weights of its first rounds from which they could be fitted again.

## Fix

The node copies their shared encoders and sections to a file beside `identity_file`, whenever they change. After a wipe or a restore
it fits their stepped weights and heads again, before its first answer, if its logs descend from them. With such a wipe in ten fleets, the
loss of fleet 10 went and no other result changed.

## Cost

The file has up to two copies of the node's encoders, and at most about 4 MiB. It holds nothing that the mesh has not shared, so a member from `local` or a
lost branch does not return, and neither does any after the loss of the whole machine. A wiped node with few labels
[can still fall](few-labels-fall-below-best.md) when its stepped weights are fitted again.

## Attempts that failed

The first version kept the copy in memory beside a checkpoint's own members. They then returned after a deletion of all samples had dropped
them (`deleted_earlier_models_return`).

Two others need no file. In a replay of 49 small nodes without the sheaf, 13 fresh models were over 2 points below their node's best, and 8 with
the kept encoders. A member halfway between the initial and the current weights gave 20, and one trained alone gave 32.
