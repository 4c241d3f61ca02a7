# Copies of fewer than 16 samples train as independent rows

- State: fixed
- Rank: 2
- Promises: P63, P64
- Scripts: `few_wide_states_train_once`
- Found by: `benchmarks/long_faults.py --no-faults`, seeds 22, 45, 52, 58, two more of the first 120, and 2111
- Tests: `tests/data/test_few_copied_samples.py::test_copies_of_few_measured_samples_train_once`, `tests/model/test_recall_head.py`

## How it showed

A node with 400 copies of 15 samples fell from 72 to 50 beam points in five rounds. In fleet 2111, the F1 of one with 11 fell from 61 to 19.

## Cause

[Copies](shuffled-duplicates.md) were recognised only from 16 distinct readings on, since fewer may be the codes of some states.
Each row's twin then gave a leave-one-out error of 0, which sets the kernels' weight, their tuning and the blockage threshold.

## Fix

Copies and recurring states are the same data, so the node no longer decides which it has. Each sample trains once, which is right for new
readings. A recall head answers a reading near a repeated one with that one's label, which is right for states. The node of fleet 2111
now rises from 64 to 71. The same mistake had two more cases:

| case | before | after |
| --- | --- | --- |
| F1 with 50 copies of 12 and of 30 readings of 3 values, mean of 8 seeds; 47.9 and 57.4 without copies | 37.9, 41.3 | 48.0, 57.5 |
| States that get their beam, of 24 similar ones | 20 | 24 |

## Cost

A node with copies stores three embeddings' worth of values for each repeated reading, and compares each request with them.
A repeated short reading gives no score, since it may be a route's stop.
Repeats of readings that are under 8 distinct integers still count as a discrete sensor's. Above 192 distinct readings nothing has changed.
A sensor that only one or two of the states have can count as untrained, so its requests get 503 or count in `prior_row_count`.

## Attempts that failed

- Training once without the recall head. 12 states got a probability of 0.17 for their own class, and 8 similar ones were misclassified.
- Keeping the repeats. In a replay of ten such fleets, the mean F1 was 54.9 with one row of each sample, 29.6 with three, 18.3 with 100,
  and 41.7 with 100 and no tuning of the kernels.
