# A node selects a local model that has learned its deleted labels

- State: fixed
- Rank: 2
- Found by: `tests/node/test_unlearning.py`, once [`local` trained earlier](wipe-discards-local.md#a-new-or-reinstalled-node)
- Tests: `tests/node/test_corrected_labels.py::test_idle_local_model_starts_anew_after_a_relabelling`

## How it showed

A node deleted all 3,000 samples, and stored 1,000 of another site. 57 rounds later it switched to a `local` whose encoder still scored 57 on the deleted site, where the initial weights score under 30.

## Cause

The old encoders stay until their successor has had all its updates, so that a serving `local` loses no accuracy. An idle one did the same, at one update in up to 32 rounds, and could be selected meanwhile.

## Fix

A `local` that does not serve is discarded once a fifth of the samples has been withdrawn.

## Cost

After a large deletion, `mesh_gain` is not updated, and `local` is unlikely to be selected, until it has trained again.
