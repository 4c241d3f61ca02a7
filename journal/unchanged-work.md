# Unchanged work

## Problem

A converged node refitted and rewrote its heads in every round: 72 to 750 kB with four sensors and two tasks. At round 160 of two
such nodes (simulated, 1,000 labels each), the served encoders moved by 1e-4 of their norm per round, and the outputs by 5e-5.

## Options

| option | outcome |
| --- | --- |
| Write only the arrays that changed | Not built: all but 52 bytes change. |
| Write differences, or float16 | Not built: at most a factor of 3, and no CPU. |
| Keep serving an earlier commit's model | Not built: its encoders would need their own record, and would lag the log. |
| A tolerance on the weights | Not built: a pretrained encoder changes its outputs with far smaller steps. |
| Keep the heads while 16 probed embeddings and the sheaf's pull stay within 1% | Chosen (`model/reuse.py`). |

The commit still holds exactly the model that is served: the log's encoders with the kept heads.

## Results

A quarter of `district` (25 nodes, 0.1M parameters, simulated, seed 1), without and with kept heads:

| round | 40 | 60 | 80 | 100 | 120 |
| --- | --- | --- | --- | --- | --- |
| mean score, always refitted | 82.27 | 82.39 | 82.47 | 82.46 | 82.84 |
| mean score, kept | 82.27 | 82.31 | 82.43 | 82.50 | 82.90 |
| rounds that keep their heads | 1% | 50% | 77% | 89% | 81% |
