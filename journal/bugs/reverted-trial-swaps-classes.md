# A reverted trial swaps the stored labels of two classes

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 1
- Scripts: `rejected_manifest_swaps_classes`, `reverted_trial_swaps_classes`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[reverted-trial-swaps-classes]`

## How it showed

One manifest renamed two classes, and the next reordered them. A node that had not applied the first reverted its trial of the second. Then 195 of its 300 labels named the wrong class, and it scored 28% in place of 92%.

## Cause

The store takes a trial's classes when it opens. The revert restored the earlier overlay, whose class histories lack that list, so the store guessed the renamings by position.

## Fix

Before a trial, the node stores the manifest's histories in a file of their own. Any configuration whose histories those continue gets them, also after `state.json` is lost.

## Cost

One more small write for each trial.
