# Privacy on label streams, and a conservative scene count

Neither change below is in the product.

## Spending 25% a round

The 20 nodes of `label-stream`, simulated for 60 rounds with the training code of release 0.4.0. Cells are the percentage of the
gap closed on seeds 1, 2 and 3.

| variant | round 10 | 20 | 40 | 60 | rounds to the target |
| --- | --- | --- | --- | --- | --- |
| 8%, the default | 20, 21, 5 | 78, 78, 70 | 89, 87, 80 | 89, 88, 85 | not reached on any |
| 25% | 41, 42, 30 | 87, 84, 69 | 91, 81, 72 | 90, 87, 81 | 55, not reached, not reached |
| `encoder.privacy=off` | 77, 82, 69 | 97, 98, 94 | 102, 89, 88 | 101, 92, 84 | 13, 55, not reached |

Faster spending recovers a third of the loss at round 10, but is behind on two seeds at round 40. No attack was run on it.

Without any noise, two seeds pass the target and then fall below it. So masked sums alone cannot hold the target from round 20,
and the step schedule must change first. The likely cause is the served average, which slows with the step count while labels
still arrive. Noise costs 19 to 24% of the gap at round 20, so masks may still be needed afterwards.

## One rule for scenes

`benchmarks/reading_privacy/scene_clusters.py` counts an isolated cluster as one scene, unless its readings explain its labels.
Cells are counts from one seed, before the limit from `data/scenes.py`. Noise is relative to the scenes' deviation.

| readings | rows | release 0.4.0 | prototype |
| --- | --- | --- | --- |
| 40 scenes, noise 1.41, with 40 or 8 labels | 1,200 | 1,200 | 40 |
| 100 scenes, noise 1.41 | 1,200 | 1,200 | 321 |
| 40 scenes, noise 2 | 1,200 | 1,200 | 1,164 |
| 200 scenes, noise 1 | 4,000 | 4,000 | 1,751 |
| synthetic camera, lidar and radar | 500 | 500 | 500 |
| synthetic positions, with beams | 40; 500 | 40; 500 | 24; 385 |
| DeepSense 6G scenario 5, camera; positions | 800 | 800; 170 | 711; 148 |
| scenario 3, masks | 800 | 734 | 295 |
| scenario 17, powers | 800 | 304 | 6 |
| scenarios 19 and 20, boxes | 800 | 153 | 189 |
| Raymobtime lidar | 800 | 800 | 788 |

It counts [the known case](bug-unrecognised-static-scenes.md) correctly, but not its whole kind, and leaves the blockage recording
no budget. A boundary of 3 deviations with `chance_row_count` = 2 finds more scenes, but counts 40 distinct camera rows as 8.

The idle scene beside events needs another change, which is untested: drop the exceptions in `TrainingSet.remove_readings`.
Such a node then has no budget.
