# Random new labels that an encoder memorises change the older labels

- State: open: A few hundred random labels that an encoder memorises can be taken for a change of the site, which alters the older labels until they are deleted.
- Rank: 2
- Promises: P114, P152
- Scripts: none
- Found by: the journal's upgrade benchmark
- Tests: `tests/tasks/test_drift_durability.py::test_held_out_rows_refute_a_change_that_is_memorised_noise`, `tests/tasks/test_drift_durability.py::test_memorised_random_labels_never_change_the_older_ones`

## How it showed

In `benchmarks.fleet_upgrade --seed 301`, from cba8f12 to 5dc159b with rounds of 2 s, the node with 300 shuffled labels
after 800 good ones scored about 60 on beams, and lost 2.7 points as it gained a sensor. A lone camera node with such
labels corrected the good ones on 5 of 8 seeds. On one it scored 70, against 79 on a seed without a correction.

## Cause

The tests for noise use features of rows on which the encoder has trained.

## Fix

A correction is refused if 16 or more held-out rows after the change are not predicted by it. That leaves 3 of the 8
seeds. A held-out block comes only about every 400 rows.

## Cost

None measured.

## Attempts that failed

Comparing the new rows' leave-one-out predictability with the old rows' does not separate them: memorised labels reached
up to 0.71, against 0.91.
