# One edit that removes a class and appends another gives the new one its labels

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 1
- Scripts: `replaced_class_takes_removed_labels`
- Found by: an independent model that tested the clients
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[replaced-class-takes-labels]`

## How it showed

After `[car, bus, bicycle]` became `[car, bicycle, tram]`, all 102 stored buses were trams.

## Cause

A new name took the key of any class that had left a list of the same size. The edit is also a valid renaming with a reordering.

## Fix

`publish` refuses an edit in which a new name would rename a class at another index, and so does `enroll` in a fleet without a manifest. The message asks for two changes.

## Cost

A renaming with a reordering takes two changes. Without a manifest, a node that misses the first, or whose own `fleet.toml` is edited, still infers a renaming.
