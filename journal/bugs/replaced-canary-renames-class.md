# A corrected mistake in a canary's classes renames the fleet's labels

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 1
- Scripts: `replaced_canary_renames_class_in_fleet`
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[replaced-canary-renames-class]`

## How it showed

A canary renamed `bicycle` to `tram`, and its replacement renamed `spare` instead. After the promotion, a node in no group answered `tram` for all bicycles. No release had this bug.

## Cause

The promotion made the replaced canary's list part of the fleet's history, which the node replayed as a missed manifest.

## Fix

A stable name keeps its class in each canary, and a node skips the lists between its own and the latest (canary-groups-disagree-on-classes.md). The script gives `tram` for no bicycle.

## Cost

A label that a canary's node stored under a mistaken name follows the class that had that name then.
