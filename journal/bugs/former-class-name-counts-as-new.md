# A class that returns to a former name at another index loses its labels

- State: fixed; [class ids](../class-ids.md) have replaced the mechanism that the sections below describe
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_class_ids.py::test_labels_keep_their_class_ids[former-class-name-counts-as-new]`

## How it showed

`bus` had been renamed to `bus2`. After `[bus2, car]` became `[car, bus, bike]`, `bus` counted as a new class, and its stored labels did not train.

## Cause

`publish` looked for former names only in canaries' lists.

## Fix

A name that is neither in the last list nor at a removed name's index denotes the class that last had it, unless another name has that class.

## Cost

None. Without a manifest nothing records the former name, so that edit still removes one class and adds two. The labels stay stored, and the log counts them.
