# Figures of the built-in tasks

Measured at release 0.2.0, with the linear head.

One node with default settings on a virtual clock, on recordings that the DeepSense 6G team collected and labelled.

```sh
python -m benchmarks.task_study.beam_labels DIRECTORY --round-count 40
python -m benchmarks.task_study.scores DIRECTORY --round-count 40
python -m benchmarks.task_study.blockage DIRECTORY --seeds $(seq 101 110)
```

Beams are scored on 30% of the drives, which have not trained, on seeds 101 to 103. The last column is the root mean
square difference between `held_out_score` and `evaluate` after a bulk load; single drives differ that much.

| sensor and scenario | top-1 and loss from powers | from indices | error of the status score |
| --- | --- | --- | --- |
| position, 1 | 53.7%, 0.23 dB | 48.0%, 0.30 dB | 2.5 |
| position, 2 | 48.1%, 0.37 dB | 45.5%, 0.49 dB | 5.9 |
| position, 3 | 30.8%, 1.49 dB | 31.0%, 1.58 dB | 14.8 |
| position, 8 | 42.1%, 0.70 dB | 41.3%, 0.81 dB | 9.8 |
| camera, 5 | 60.2%, 0.24 dB | 58.7%, 0.28 dB | 7.0 |

From raw powers in scenario 17, blockage 1, 5 and 10 frames ahead has accuracies of 92.0%, 80.6% and 76.5% on the
published test windows.
