# With five sensors, a pair answers worse than either sensor

- State: fixed
- Rank: 2
- Scripts: `five_sensors_lack_subset_heads`
- Found by: an independent model that tested the manual as a new user
- Tests: `tests/model/test_sensor_choice.py::test_no_subset_of_many_sensors_is_much_worse_than_its_sensors_alone`

## How it showed

A pair scored 13 to 18 points below the worse of its sensors.

## Cause

Above four sensors, only single ones and all but one had a head. The others got that of all sensors.

## Fix

Every subset of up to five sensors has a head. Above that, pairs have one too, and any other subset is answered by its best subset with a head.
No pair of the script is below its worse sensor.

## Cost

A node with five sensors fits 30 subset heads for each task, instead of 10. With six or more, a request with three sensors uses two of them.
