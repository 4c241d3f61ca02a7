# A change-point filter in place of the residual head (unfinished)

The product still uses the residual head. The draft is stateless. For change points that are spaced geometrically in age,
it scores a rotation, a local change, random labels and stuck labels by kernel regression, with each block of correlated
frames as one observation. It applies the best hypothesis, up to 4 times, in 20 to 100 ms.

| positions in random order | 0.4.0 in a node, seeds 101 to 103 | draft in a replay, tuning seeds |
| --- | --- | --- |
| Median labels to recover: rotation; obstacle | 8; 64 | 12; 32 |
| Worst loss: random; stuck; reported outlier | 6.8; 7.9; 88.8 | 2.3; 2.5; 0.6 |

`python -m benchmarks.task_study.changes DIRECTORY` gives the first column. On whole drives, one stuck receiver cost the
draft 76 points (35 at worst in 0.4.0). Blocks that followed the path in all feature dimensions gave a false rotation on
camera drives. Two principal components removed it, but merge independent rows and so delay detection.
