# A large relabelling stops partway at the sample limit

- State: fixed
- Rank: 3
- Scripts: none
- Found by: a model that read the storage code
- Tests: `tests/runtime/test_split_requests.py::test_relabelling_above_the_sample_limit_changes_no_label`

## How it showed

A client split a relabelling of 100 unlabelled samples into several requests. The node applied 50 rows, and then answered 507.

## Cause

The dry run before a split relabelling checked ids and labels, but not `storage.sample_limit_bytes`.

## Fix

A dry run returns the bytes that its labels add and those that the limit leaves. The client sums them over its requests, and raises 507 before the first change.

## Cost

A dry run reads each of its samples. A node of 0.5.0 reports no sizes. There, on a full disk, or if other samples arrive after the dry run, a later request can still be refused. The error names the rows that were applied, and a retry is safe.
