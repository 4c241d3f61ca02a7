# A node of 0.3.0 in a rollout crashes at every start after the upgrade

- State: fixed
- Rank: 1
- Scripts: `open_rollout_prevents_start`
- Found by: an independent model that tested upgrades
- Tests: `tests/compatibility/test_mixture_records.py::test_checkpoint_gives_the_same_outputs_and_keeps_training`, `tests/compatibility/test_random_upgrades.py`

## How it showed

The node migrated its database, and then exited with `SafetensorError: header too small`. Release 0.3.0 no longer opened the directory.

## Cause

Release 0.3.0 stored the retained model of a rollout or a blend with `private = b""`, and `encode_slot_model` loaded those bytes.

## Fix

`migrations/mixtures.py` gives such a model an empty set of arrays. The conversion is in memory until a commit, so a node that 0.5.0 left crashing starts too.

## Cost

None: the stored format is unchanged.
