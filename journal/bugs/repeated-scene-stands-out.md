# A scene that is repeated beside many distinct rows stands out in a node's updates (K14)

- State: fixed
- Rank: 2
- Promises: P15, P54
- Scripts: `benchmarks.reading_privacy.review`
- Found by: the journal
- Tests: `tests/model/test_scene_weights.py`

## How it showed

With 500 frames of 3 scenes shuffled among 450 distinct radar rows, the attacks gained up to 0.16 on those scenes, against a limit of 0.1.

## Cause

The budget depends on the count of distinct rows, and not on any one scene's weight.

## Fix

Shared updates take about twice as many readings of an isolated scene as the median scene has. The heads and private encoders take all.
The situation `mixed-scenes` with 6 scenes, 40 rounds and seeds 1 to 6:

| multiple of the median scene | gain of ICA: mean | worst seed and attack | membership AUC |
| --- | --- | --- | --- |
| no limit | 0.08 | 0.17 | 0.99 |
| 4 | 0.00 | 0.15 | 0.91 |
| **2** | -0.04 | 0.06 | 0.88 |
| 1 | -0.01 | 0.10 | 0.74 |

One seed's gain varies by about 0.1. A distinct row of such a node has an AUC of about 0.90.

## Cost

A sensor with repeats takes up to 80 ms more for 3,000 rows, in each round with new samples.

## Attempts that failed

Thinning every cluster left 28 of 840 rows of a real blockage recording, and counting near-duplicates removed half of real positions.
So only isolated scenes are thinned. Release 0.4.0 also required that 128 rows and the labels' variety remain, [which leaked](unrecognised-static-scenes.md).
