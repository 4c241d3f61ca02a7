# An intermittent sensor is never shifted

- State: fixed
- Rank: 3
- Scripts: `intermittent_sensor_hides_input_shift`
- Found by: an independent model that tested learning
- Tests: `tests/node/test_live_score.py::test_shift_of_an_intermittent_sensor_is_found`

## How it showed

A radar with a reading in every second sample gained an offset. Its requests scored 15, and the node was `healthy`.

## Cause

`count_shifted_rows` took the 12 newest rows, and a missing reading is no outlier.

## Fix

It takes only the rows that have the sensor.

A tester showed that the first version never ended the shift of a sensor that had since failed (`failed_sensor_stays_shifted`). It now ends after 256 samples without a reading, or after as many as the last 12 readings span.

## Cost

A sensor that fails during a shift stays `shifted` until that many samples have arrived.
