# Withdrawn labels, and the evidence of spent holders

## Problem

- A node deleted 3,000 wrong samples and stored 600 correct ones. The log took the missing labels for a partition, and
  anchored itself to what they had taught: 35 points after 150 rounds, where 96 were due.
- Evidence counted a holder only while it had privacy budget. With 30 samples each, a side of 2 nodes had an evidence of
  29.9 and won against 5 nodes with 28.7. The protocol tests ran with privacy off, which hid it.

## Decision

**Withdrawals.** Each holder keeps a durable sum of the weight of the labels that it has deleted or relabelled
(`sync/log/withdrawals.py`), and reports it in every survey. When the fleet's sum has grown by a quarter of the remaining
weight, the log subtracts it from its coverage and restarts the schedule, as it does for new data. Evictions from a full
buffer and wiped disks are no withdrawals, so the anchor still keeps what those samples taught. The case above scores 94.6
and 91.8 on its two nodes, against 93.0 and 87.8 without the mistake.

**Evidence** counts every holder that contributes or has contributed, and grows in entries without a step too. The case
above has 54.9 against 100.6. Evidence no longer decides about the anchor: `coverage`, the sum of roots, does that alone.

[Later fixes](bugs/withdrawals-exceed-contributions.md) limit both to what a holder has contributed to the branch.

## Options not built

| option | why not |
| --- | --- |
| Infer a deletion from falling labels at a constant holder count | Lost subtrees look the same, and a relabelling changes no count. |
| Report a withdrawal until an entry acknowledges it | A holder whose survey was lost, or whose branch loses, would be acknowledged by another's. |
| Count withdrawn labels as present for ever | It prevents the anchor, but does not restart the schedule. |
| A sketch of the stored samples | It cannot tell an eviction from a deletion. |

## Limits

- Every deleted or relabelled sample counts, up to the label count, even if it had left the buffer ([sample-deletion.md](sample-deletion.md)).
- The sum of a holder that has left for good hides later withdrawals of up to that weight.
- Holders with spent privacy budgets cannot teach the corrected encoder again.
