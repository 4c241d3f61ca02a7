# After `models revert`, the undone weights keep answering

- State: fixed
- Rank: 3
- Scripts: `revert_keeps_serving_undone_weights`
- Found by: an independent model that tested operations
- Tests: `tests/node/test_slots_after_revert.py::test_revert_removes_the_members_from_after_its_point`

## How it showed

Ten rounds after a revert, earlier models of the undone rounds had most of a node's mixture.

## Cause

A revert changed only the log's weights. A model that was frozen after the restore point still counted as an earlier entry of the branch.

## Fix

In the round that first follows an order, the plan has the restored index. The node drops each earlier model from that log, unless its entry is the point or precedes it.
The same commit stores the revert and the mixture. A node that missed the revert's entry behind a later snapshot drops all of them.

A voted revert drops none. The mixture weighs them by the node's labels, which is the evidence of the votes too.

## Cost

A model of a lost branch has no entry in the log, so any order drops it. The model that a rollout replaces stays. So does one that returns from the backup
to a node that was wiped before it learned of the order.
