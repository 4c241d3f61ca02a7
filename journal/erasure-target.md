# What a large deletion erases the weights toward

## Problem

A node with 60 labels has a neighbour that deletes 3,000 wrong labels in round 30, and stores 600 right ones. In round 110 it [scored 49.6](bugs/small-node-stays-below-after-neighbours-mistake.md), against 53.5 without the mistake.

**It was no regression.** At 139a2c3a it scored 49.0 with the mistake, and 37.6 without. The test began to fail because the run without the mistake had gained 16 points.

**Nothing of the wrong labels remained.** A new log that starts in round 30 with the right labels scores the same. The log without the mistake is better than a new one, since 26 steps of weight decay have removed its random initial weights
before the 600 labels arrive. The erasure put 88% of those back.

## Options

The cells have the small node's points in round 110, and then the large node's. Seed 0 is the test's data, and chose the scale.

| | seed 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| No mistake | 53.5, 65 | 57.6, 62 | 45.7, 60 | 55.9, 62 | 58.5, 70 |
| A new log in round 30 | 49.3, 55 | 53.2, 56 | 52.3, 56 | 55.2, 58 | 57.5, 61 |
| Erased toward the initial weights, as before | 49.6, 54 | 55.4, 55 | 52.6, 55 | 54.9, 58 | 59.2, 62 |
| All the way, not by 88% | 53.6, 57 | 52.6, 55 | 49.4, 53 | 54.9, 61 | 59.0, 63 |
| Toward 0.3 times the initial weights | 50.9, 60 | 55.7, 61 | 52.1, 61 | 56.5, 62 | 56.0, 68 |
| **Toward 0.1 times the initial matrices** | 54.3, 67 | 56.7, 64 | 52.8, 62 | 58.7, 66 | 60.5, 67 |
| Toward 0.03 times those | 59.6, 64 | | | | |

The small node's score varies by about 3 points between such runs, so its loss was mostly chance. The large node's loss of 7 points was real, and is gone.

An encoder with over three matrices keeps more of each, so that the product of the scales stays 0.001. That is a precaution: no deep encoder was measured.
Each retraining's entry names its scale, so stored logs replay as before.

## Next

A new log has the same cost: its fifth step scored 52 to 56 at the large node, against 66 to 71 with the smaller matrices. Smaller initial weights were not tried for new logs.
