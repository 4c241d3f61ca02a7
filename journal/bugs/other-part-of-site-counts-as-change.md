# A sensor's older rows from another part of the site get wrong targets

- State: fixed
- Rank: 2
- Scripts: none
- Found by: running the tests with `--perturb-weights 2`
- Tests: `tests/model/test_sensor_outage.py::test_only_labels_at_near_readings_show_a_change`, `tests/model/test_sensor_outage.py::test_rows_from_another_part_of_the_site_are_no_change`

## How it showed

The error of a radar with only older rows jumped from 0.1 to between 0.7 and 2.4 beams in some rounds.

## Cause

Whether the head's rows cover an older row was decided by its leverage on the embeddings. An encoder can map an unseen part of the site onto the known one,
and the head's wrong answers there then replaced correct labels.

## Fix

The row's readings must also be near one of the head's. The error is then at most 0.21 in all 14 rounds.

## Cost

One distance matrix between the older rows and the head's in each fit during an outage. A sensor of variable length has no such readings, and is tested as before.
