# A missing reading fails a request if the encoder refuses zeros

- State: fixed
- Rank: 2
- Promises: P2, P104
- Scripts: `missing_reading_reaches_encoder_as_zeros`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_missing_readings.py`

## How it showed

A recurrent encoder counted the non-zero steps of its readings. One row with NaN for that sensor gave status 500 for the
whole request.

## Cause

The model has one graph for all rows, in which zeros replace a missing reading.

## Fix

If such a pass fails, each row runs again with only its present sensors. An exported file still has the one graph.

## Cost

Such a request takes a failed pass, and one more for each set of sensors.

## Attempts that failed

None.
