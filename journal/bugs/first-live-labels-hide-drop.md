# A fault before a node's first live labels raises no alert

- State: fixed
- Rank: 2
- Promises: C109
- Scripts: none
- Found by: an independent model that tested learning, as a lead
- Tests: `tests/node/test_live_score.py::test_large_first_batch_after_a_fault_is_a_drop`

## How it showed

A node had trained on an archive of 1,000 rows, and scored 100. Its first live labels came in batches of 400, from a faulty receiver.
The live score was 0 to 6, `live_score_drop` was 0, and the node was not `scoring badly`. With batches of 100, the alert ended after the second.

## Cause

The drop compares the live score with the held-out score and with the earlier live scores. The faulty rows had lowered the first, and were the first of the second.

## Fix

A node without a reference takes the held-out score from before its first live label. Twelve cases, of three faults and batches of 8 to 400, now have a drop of 81 or more throughout.

## Cost

If the live stream is lastingly far harder than the archive, the alert lasts until the reference expires, as after any other drop. It ended sooner when the held-out score fell.
On 12 streams of DeepSense 6G drives after an archive, 11 have no drop above 20, as before. The other has it in 4 of 20 rounds, against 1.
