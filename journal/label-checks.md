# Checks that correct labels keep training, and that real changes are followed

All ran on three shared cores. Each figure is one run.

## Reproductions

- At 854bdee2, all 19 reproductions of the area `labels` passed on real processes.
- At cae8b126, so did 17 runs of their other cases and seeds, and 11 runs of later testers' scripts on units, origins and beam sets.

## Rotations

`python -m benchmarks.task_study.changes DIRECTORY --seeds 101` at 42097dbc, on the positions of DeepSense 6G. The events are simulated.

| event | scenarios 1, 3 and 8, after 8, 12, 16 and 32 labels | scenario 1, after 2, 4 and 8 drives |
| --- | --- | --- |
| none | 81, 81, 81, 81 | 96, 97, 96 |
| rotation | 44, 42, 57, 81 | 2, 14, 91 |
| reported rotation | 77, 44, 76, 78 | 97, 97, 94 |
| obstacle | 57, 67, 68, 71 | 64, 88, 91 |

The first column is the same at 2bb62d82. On this seed a rotation needs 32 labels, where the manual's median over four sites and three seeds is 12, and a reported one lapses at 12.

## Units

All 20 changes of unit on four real sites were followed after 200 labels. [Their bug](bugs/new-classes-count-as-new-unit.md) has the scores and the cost.

## Nightfall

`python -m benchmarks.input_shift CAMERA --simulate --seed 601`. Each cell has the mean of the five nodes with labels, and the sixth without any.

| commit | round 20 | 30 | 40 | 50 | 60 | 80 |
| --- | --- | --- | --- | --- | --- | --- |
| 48160976 | 35, 10 | 82, 32 | 94, 80 | | | |
| 2bb62d82 | 33, 10 | 59, 10 | 85, 14 | | | |
| 5dfc6181 | 36, 9 | 58, 9 | 81, 13 | 96, 39 | 97, 74 | 97, 85 |

Nightfall is followed 10 to 20 rounds later than at 48160976. [The movement limit causes that](bugs/limit-delays-label-streams.md).

## Privacy

`python -m benchmarks.reading_privacy.review --situation NAME --sensors radar --sample-counts 40 --iterations 0 --seeds 101 --round-count 70` gives these gains of the best attack.
The whole benchmark was not run.

| commit | static-scenes | mislabelled-scenes | mixed-scenes | flagged-scenes | rare-events |
| --- | --- | --- | --- | --- | --- |
| 2bb62d82 | 0.027 | 0.011 | 0.027 | 0.031 | 0.112 |
| 854bdee2 | 0.027 | 0.011 | 0.023 | 0.031 | 0.114 |
