# A healthy node with few labels reports faulty hardware

- State: fixed
- Rank: 2
- Scripts: `healthy_node_quarantines_itself`
- Tests: `tests/model/test_verification.py::test_harmful_updates_that_follow_their_gradient_are_withheld_but_never_faulty`, `::test_ascent_of_the_recomputed_gradient_is_faulty`

## How it showed

Three of six lone nodes with 60 real blockage windows quarantined themselves for `harmful_update` within 70 rounds.

## Cause

The check assumed that short correct steps lower the error that it measures. The steps minimise something else: they take the ridge penalty as fixed, and they include
the fusion, the other sensors and the consistency term. An encoder may also stop or reverse gradients. Which of these acted on the real windows was not isolated.
No check with forward passes alone can exclude them all.

## Fix

A harmful update is still withheld. It now counts toward a fault only if it also ascends a gradient of the whole objective that the node computes again, on a new batch.
That costs one local step after each harmful update.

Replaying the whole series would compare exactly, but a series spans rounds and threads, and draws from PyTorch's global generator.

## Cost

A backward pass that is wrong in the same way every time agrees with its recomputation, and cannot be told from a layer that reverses gradients. Its node is no longer named.
Its harmful updates are withheld as before.
