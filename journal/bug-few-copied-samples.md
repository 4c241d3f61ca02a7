# Copies of fewer than 16 samples train as independent rows

- State: open: many copies of fewer than 16 samples with class or blockage labels train as independent rows, and one such node fell 23 F1 points below its best; copies with measured beam powers train once.
- Rank: 2
- Promises: P63, P64
- Scripts: `few_wide_states_train_once`
- Found by: `benchmarks/long_faults.py --no-faults`, seeds 22, 45, 52, 58 and two more of the first 120
- Tests: `tests/data/test_few_copied_samples.py::test_copies_of_few_measured_samples_train_once`

## How it showed

A node with 400 copies of 15 samples fell from 72 to 50 beam points in five rounds, and its F1 from 39 to 4.

## Cause

[Copies](bug-shuffled-duplicates.md) were recognised only from 16 distinct readings on, since fewer may be the codes of some states.
Each row's twin then gave a leave-one-out error of 0, which sets the kernels' weight, their tuning and the blockage threshold.

## Fix

A label with 24 distinct values is a measurement, so its copies train once on any node. Other copies cannot be told from recurring
states, and still train as repeats: in fleet 32, such a node has an F1 of 18, and 64 alone.

## Cost

Noiseless states with such labels train once too. Of 8 similar states, all got their beam where it followed the reading, and 4 where the beams were random.

## Attempts that failed

Without the exception, 12 states with codes of 16 values got a probability of 0.17 for their own class, in place of 1.0.
Counting a reading of 24 distinct values as a measurement made a node misclassify its 8 states (`few_wide_states_train_once`), and was undone.
