# A drifting position overrides a better sensor

- State: fixed
- Rank: 2
- Found by: [the study of the consistency loss](cross-sensor.md)
- Tests: `tests/model/test_code_head.py`

## How it showed

Four simulated DeepSense sites have 100 consecutive labels each. A node with a mask and a GPS position scored 14 to 36 in top-1 accuracy at round 4,
and about 50 on requests with the mask alone. Release 0.4.0 scores 18 to 32 there, on seeds 1 to 3.

## Cause

The code head on the position had up to three quarters of the weight. A GPS error is nearly constant along a drive, so the held-out rows cannot show it.
On later drives the position alone scores 6. The weight fell as the mask's encoder learned, but the snapshots kept it.

## Fix

If consecutive codes are correlated, and the node has a sensor that is too large for a code head, the weight is at most a quarter. Independent rows are fitted as before.

| seeds 101, 102, 103 | round 4 | round 9 | round 15 |
| --- | --- | --- | --- |
| before | 36, 14, 15 | 25, 27, 53 | 17, 29, 53 |
| after | 53, 54, 51 | 52, 54, 53 | 53, 55, 53 |

A sweep on lone nodes with masks chose the limit. Their score changes little up to a weight of 0.4, and falls by up to 31 points at 0.7.

## What remains

- A limit on every node with several sensors would cost those with boxes and a position up to 15 points, since a box's code is the best head. So they have none,
  and a few such nodes chose the position and lost 5 to 22 points against no code head.
- Drives that are shuffled before their ingestion count as independent rows.
- The fused encoders can also rely on the position. A camera node with 300 consecutive labels scored 4 to 7 points less with it than without, after five rounds.
