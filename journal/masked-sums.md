# Masked sums

## Problem

A parent sees a leaf's update alone, so each small holder adds noise for its own few samples. That noise [slows a label stream](stream-privacy.md).
If nobody saw less than the fleet's total, the noise could be that of all its samples.

## Decision

The product has no masked sums. They gain 0.9 points at round 20, and one faulty holder then costs 20. The design stays in `benchmarks/masked_sums.py`.

Each holder adds a mask to its factor modulo 64, and one node that receives only the total removes the masks. The pool's count is the inverse energy share of
its heaviest sample, without the holder whose subtraction reveals most. The budget is that of 0.7 of this count. The last relay discards a total that lacks more.

## Results

`label-stream` in lockstep, with 20 nodes and no late sums. Points on seeds 701, 702 and 703, which tuned nothing, before the local steps had input noise:

| case | design | round 10 | round 20 | totals discarded, of 84 |
| --- | --- | --- | --- | --- |
| 15% of the contributions lost | **no masks** | 62.0, 61.9, 61.9 | 73.3, 72.6, 72.3 | |
| | masks | 67.7, 67.7, 63.6 | 73.3, 73.9, 73.7 | 21, 21, 23 |
| | no privacy | 67.4, 68.7, 68.2 | 73.6, 74.5, 75.2 | |
| 40% lost | **no masks** | 57.8, 57.5, 58.7 | 71.3, 67.6, 70.8 | |
| | masks | 49.2, 57.1, 55.5 | 62.8, 64.2, 68.6 | 67, 59, 57 |
| One holder of each sensor sends -8 times its update from entry 5 | **no masks; it is dropped** | 60.8, 60.0, 59.7 | 70.8, 70.8, 71.2 | |
| | masks | 54.6, 51.2, 53.3 | 54.5, 51.9, 53.4 | 25, 21, 19 |

- **Gain:** 4.4 points at round 10, of the 6.1 that the noise costs, and 0.9 of 1.7 at round 20. Seed 1 gained 1.8 and 1.3.
- **Bytes:** every sum has 2,866 on average, a leaf's too. Without masks a leaf's has 1,020.
- **Lost sums:** a total that lacks too many holders has too little noise, so it is discarded whole, and its charges stay spent. With 40% lost, masks cost 4.7 points.
- **A faulty holder:** a masked sum is uniformly random, so no relay can test its range, and no trace can find its source. The holder's own checks would remain, so this is a
  fault that they miss. The row without masks is ideal: it drops that holder at once, and loses only its labels, which are among the fleet's most.

Two choices favour the masks: the grid comes from the honest sum itself, and the pool is planned on the round's own counts.

## Not evaluated

Attacks from the unmasking node's view, differences between rounds with other members, the distribution of keys, and a failover. Each could only count against
the design. A holder with 20 samples, which sends nothing today, would also contribute.
