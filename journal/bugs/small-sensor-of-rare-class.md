# A small sensor that alone shows a rare class is not fused

- State: fixed; no release had it
- Rank: 1
- Scripts: `small_sensor_of_rare_class_is_not_fused`
- Found by: an independent model that tried to break the fix of [the drifting position](drifting-position.md)
- Tests: `tests/model/test_sensor_choice.py::test_small_sensor_that_alone_shows_a_rare_output_is_fused`

## How it showed

A sensor of three values showed a siren in 50 of 3,000 frames. The recall of that class was 0, at a held-out score of 100.

## Cause

Any sensor of up to three values was left out if that raised the mean error by under 0.03. The loss of a class with 2% of the rows stays below that.

## Fix

Before a sensor is left out, each output is tested on up to eight of the rows in which it is far from its median. The sensor stays if it predicts an output that no remaining sensor does.

## Cost

One more neighbour search, only on nodes that leave a sensor out. It was not timed. A class whose rows all lie within an eighth of the history cannot be tested.
