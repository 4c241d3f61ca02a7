# A saved model keeps a deleted position as its normalisation offset

- State: open
- Rank: 3
- Promises: I49
- Found by: an independent model that tested the guards, as a lead
- Tests: expected to fail: `tests/runtime/test_saved_offsets.py::test_erasure_removes_a_parked_position_from_the_saved_models`

## How it showed

A model was fitted on 40 rows of one position. After the erasure, its `round-N.model` still had that position's bytes.

## Cause

The input stage subtracts the mean of the readings. For a parked vehicle that mean is a reading. The erasure removes only the kernel heads.

## Options

The linear heads need the offset, so it can only be erased with the whole file. Deleting every saved model at each deletion would leave none to pin after a wrong ingest.
The erasure does not have the deleted readings, so it cannot tell which offsets are among them.

By reading, replacing the offset of constant features would pass the test and hide nothing: a constant latitude and longitude get one pooled offset and scale, from which both follow, and a noisy position is not constant.
Deleting only the models whose samples are all deleted would remove the one to pin after `samples delete --all`. Neither was implemented.
