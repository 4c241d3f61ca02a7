# After an unrelated change, an added sensor's rollout is not compared

- State: fixed
- Rank: 2
- Scripts: `added_sensor_counts_as_rollback`
- Found by: an independent model that checked clients' histories
- Tests: `tests/control/test_change_sequences.py::test_added_sensor_is_no_rollback_after_a_change_of_another_encoder`

## How it showed

The rollout ended after 2 rounds, once at a gain of -7.4.

## Cause

`_is_rollback` padded the stored digests for the added sensor, so the earlier definition seemed to have led to them.

## Fix

`find_withdrawal` tests each sensor of the retained model by itself, and an added one is not among them. The script's rollout stays open.

## Cost

Such a rollout now lasts until its comparison ends it, like any other.
