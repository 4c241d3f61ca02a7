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
The erasure does not have the deleted readings, so it cannot tell which offsets are among them. No fix was tried.
