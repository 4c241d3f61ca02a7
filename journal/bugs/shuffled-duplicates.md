# Shuffled copies of samples degrade the model, while the status says 100

- State: fixed
- Rank: 2
- Promises: P64, P112
- Scripts: `shuffled_duplicates_degrade_model`
- Found by: the journal, and reproduced by an independent model
- Tests: `tests/data/test_retention.py::test_shuffled_copies_of_measured_samples_train_once`, `tests/data/test_retention.py::test_many_copies_of_short_readings_train_only_a_few_times`

## How it showed

100 shuffled copies of 60 samples cost 8 points.

## Cause

Copies were recognised only by their order.

## Fix

A measurement of 8 or more distinct values does not recur by chance, so a sample with such a label or reading trains
once, in any order. The script gives 36.8 and 36.9. No repeat of a trained reading is scored.

## Cost

Copies of a short reading with an index label cannot be told from a fixed route, so 3 of each train. 60 such samples lose
1 point by 100 copies, also in the original order, where they lost none. 30 fixed stops are all answered rightly.
Up to 192 such samples [now train once](few-copied-samples.md), unless their readings are integers.

## Attempts that failed

Training all such copies, or 8 of each, lost 7 to 8 points. Training one got 73% of the fixed stops right.
