# Writing each byte once

## Problem

At 10 labels a second on a full store, a node wrote 61 GB a day, of which heads and saved models were about 23 ([node limits](node-limits.md#writes)). The labels are 2.7, and the target is 8.
With four sensors and two tasks, a model's heads are 1.3 MB: 885 kB of kernel centres, 200 kB of stepped weights, and about 100 kB of coefficients.

## Heads

| option | verdict |
| --- | --- |
| Keep the whole fit for several rounds | Heads suit only the weights that they were fitted on, so this needs a copy of those. With it, a fit in every eighth round would only halve the bytes, and the node would trail the log. Not built. |
| Store the centres' row keys, and recompute them | Exports, evaluations and a start without the samples could not. Not built. |
| **Refit the coefficients in every round, and hold the centres and the stepped weights** | Chosen. Centres are only inducing points, so slightly outdated ones serve as well. |

The centres are renewed when the rate of the heads' change has summed to 0.5, after a correction, or when half of the new centres would lie far from the stored ones. The last test covers encoders whose movement nothing else measures.

SQLite overwrites only the changed pages of a row that keeps its size. A CRC-32 takes four or six bytes there, which changed that size in every second commit. A large record's checksum now has bit 32 set.

A lone trainer under a stream, with 0.1M parameters and two tasks. Cells are for rounds 31 to 70: the changed pages in kB a round, and the mean score on 1,500 rows.

| seed, sensors, rows at the start and in each round | always renewed | held to 0.25 | held to 0.5 |
| --- | --- | --- | --- |
| 5, camera, 250 + 1 | 416; 77.79 | 132; 77.24 | 125; 77.25 |
| 1, radar and position, 300 + 3 | 664; 85.90 | 154; 85.74 | 141; 85.56 |
| 4, the same | 663; 83.39 | 154; 83.11 | 141; 83.01 |
| 6, position, 500 + 10 | 367; 85.35 | 135; 85.31 | 129; 85.18 |
| 3, lidar, 600 + 10 | 389; 87.43 | | 130; 87.37 |
| 2, camera and lidar, 1,500 + 20 | 696; 90.71 | | 161; 90.67 |

After a change of the site in round 71, the last three rows were 0.2 to 0.5 points lower on average. Small nodes lose more and write less, so only those with 1,024 rows hold. That limit was chosen on these same runs.

## A real node

**It writes no less than before.** `benchmarks.node_limits --cases writes --seconds 120 --write-warm-up-seconds 420`, seed 11, one run each: 60.9 GB a day at 9ef6559e, and 63.5 with held centres.
The store alone takes 40 in both versions, so the heads and the models are about a third.

- In rounds 27 to 31, commits without a slot's refit wrote no more than the store alone.
- From round 33 on, the heads had a further 230 kB, whose size changed in every round. That is probably a local expert's anchors, which the store's evictions remove. A record of another size is rewritten whole.
- Each slot still wrote its 1.3 MB of heads about every fourth round.
- In a third run with the same seed, the current model dropped its kernel heads in round 18. One run therefore cannot show a difference of a tenth.

## Samples

Nothing was changed. A label in its own transaction costs about 40 kB.

| design | estimated kB a label | why it is not built |
| --- | --- | --- |
| A table of new rows, which are moved once a round | 30 | It still has five pages, a partial block and the watermark in each transaction. |
| A synced journal file, and one transaction a round | 15 | `backup` and `samples` read the database from another process, and must see every acknowledged label. A full disk can refuse rows that are already acknowledged. The watermark would not cover them. |
| The same, with the values only in that file | 6.5 | Also the erasure, and every query that reads `samples.value`. |

Only the last reaches the target, and only just.

## Next steps

1. Build the last design in two steps. First move the values to append-only segment files, behind one function that all readers call. Then defer the rows.
2. Give each large array of the heads its own record, so that a change of one's size rewrites no other. If that shows no gain over three seeds, remove the holding, which costs some score.
3. A saved model has all its members' encoders and heads, and is written every 30 rounds or more. It could refer to the slots.
