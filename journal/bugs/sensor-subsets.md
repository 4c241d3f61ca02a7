# A request with some of a node's sensors gets a head that was not fitted for them

- State: fixed
- Rank: 1
- Promises: P2, P69, P71
- Scripts: `one_sensor_request_scores_low`, `untrained_sensor_answers_at_chance`
- Found by: the journal, and reproduced by an independent model
- Tests: `tests/model/test_sensor_subsets.py::test_one_sensor_gets_a_head_that_was_fitted_for_it`, `tests/model/test_sensor_subsets.py::test_sensor_that_never_trained_changes_no_answer`, `tests/runtime/test_untrained_sensor.py::test_request_with_only_an_untrained_sensor_is_refused`

## How it showed

The position alone scored 23 on a node with two sensors. A sensor without any stored reading was answered at chance,
with status 200.

## Cause

One linear head, fitted on the fusion of all sensors, answered every subset.

## Fix

Each subset has a correction of that head and its own weight of the code head (`model/subset_heads.py`). The script
gives 88. A task ignores a sensor with under 8 rows: a request with only such sensors gets 503, and such a row counts in
`prior_row_count`.

## Cost

Each round fits up to 14 more linear heads for a task, and stores about 3 kB for each at 32 beams. A subset has no
kernel head, so it stays below the 94 of a node with only that sensor. With over 4 sensors, only single sensors and all
but one have a head.

A sensor with few rows answers about as well as a node with only those rows. With 12 of 500, four kinds of reading scored
16, 61, 26 and 29, against 25, 55, 25 and 31 (means of six seeds). A tenth of the ridge and no prior head gave 24, 61, 24 and 29, so that was not adopted.
That does not hold for a small sensor that a node adds late, since a task has one code head, on its best sensor. On DeepSense 6G scenario 1, after 600 positions,
requests with only boxes scored 50, 67 and 87 with 40, 100 and 300 such rows. A node with only those rows scored 90, 95 and 95.
