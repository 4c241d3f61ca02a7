# A reused id with another sensor and an equal label is merged in place of a conflict

- State: fixed
- Rank: 3
- Promises: P81
- Scripts: none
- Found by: an independent model that tested format 4
- Tests: `tests/storage/test_repeated_ingest.py::test_reused_id_with_another_sensor_and_an_equal_label_conflicts`

## How it showed

Two files with the same ids, different sensors and one constant label became one set of samples.

The case was named `reused_id_merges_unrelated_samples`.

## Cause

The first version of format 4 took an equal label as proof of identity.

## Fix

A stored sample needs a reading in common, unless it or the row has none.
