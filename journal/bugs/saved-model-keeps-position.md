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

Rounding the saved offsets was tried on 400 rows of a drive with a deviation of 0.0003°. The model's top-1 accuracy fell from 37% to 8% at steps of 0.001°, and to 4% at 0.01°, so it would be of no use as a pin.
Replacing only the offset of constant features would pass the test and hide little. The constant (33.42, -111.93) got one pooled offset and scale, -39.255 and 72.75, whose sum and difference are within 0.1° of it.
With a noise of 0.00003°, no feature is constant, and the offsets were within 0.00002° of the position.
Deleting only the models whose samples are all deleted would remove the one to pin after `samples delete --all`. That was not tried.
