# Copies of fewer than 16 samples train as independent rows

- State: fixed
- Rank: 2
- Promises: P63, P64
- Scripts: none
- Found by: `benchmarks/long_faults.py --no-faults`, seeds 22, 45, 52, 58 and two more of the first 120
- Tests: `tests/data/test_few_copied_samples.py::test_copies_of_few_measured_samples_train_once`

## How it showed

A node with 400 copies of 15 samples fell from 72 to 50 beam points in five rounds, and its F1 from 39 to 4.

## Cause

[Copies](bug-shuffled-duplicates.md) were recognised only from 16 distinct readings on, since fewer may be the codes of some states.
Each row's twin then gave a leave-one-out error of 0, which sets the kernels' weight, their tuning and the blockage threshold.

## Fix

A label or a reading with 24 distinct values is no such code, so its copies train once on any node.

## Cost

Copies of under 16 short readings with class labels still train as repeats, since they cannot be told from states.

## Attempts that failed

Without the exception, 12 states with codes of 16 values got a probability of 0.17 for their own class, in place of 1.0.
