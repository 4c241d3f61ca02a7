# `export` refuses a running node after a deletion, and a pin that predates the deleted sample

- State: fixed
- Rank: 3
- Promises: P148
- Scripts: none
- Found by: an independent model that tested format 4
- Tests: `tests/runtime/test_erasure.py::test_running_node_is_exported_after_a_deletion_and_with_a_pin_from_before_the_sample`

## How it showed

A node that deleted a sample about once a round refused 2 of 4 exports.

The case was named `export_refused_after_unrelated_deletion`, and a variant `rolling_deletions_block_export`.

## Cause

The first fix of journal/bugs/export-holds-deleted-readings.md refused every model from before the latest withdrawal.

## Fix

`export` waits for a commit that reflects the withdrawals from before its own start. A pin is refused only for samples
that were stored when it was made.

## Cost

Such an export takes up to two rounds longer.
