# Token ids are normalised if another branch has the first layer

- State: fixed
- Rank: 2
- Promises: P100, P104
- Scripts: `thresholds_and_tokens_get_normalised`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_logarithm_encoders.py::test_later_branch_that_needs_raw_readings_gets_them`

## How it showed

An encoder with a batch normalisation of two columns, and then an embedding of a cell id, scored 13 in place of 100.

## Cause

Only the first operand was examined.

## Fix

The whole pass is searched for an embedding whose indices derive from the readings, and from no parameter.

## Cost

The other columns of such a reading stay raw too, as they did where the embedding comes first.

## Attempts that failed

None.
