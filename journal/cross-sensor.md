# Sensors and tasks that help each other

## Problem

Six lidar nodes with beam labels scored 40.3 by themselves, and 14.6 once twelve nodes with only blockage labels had joined
(`cross-sensor.toml`, seed 1). The shared lidar encoder discarded the user's position. The target is 10 points above the nodes alone.

## Decision

A consistency loss between a node's sensors (`model/consistency.py`), on by default, and a reservoir of requests (`model/reservoir.py`), off by default.
The loss is added at the encoders' outputs, with the norm of the label gradient, so on labelled rows it needs no further pass.

All figures are points at round 16 in lockstep, with compression, losses and privacy noise. Seeds 1 to 3 tuned, and 101 to 103 report.
**Only the city's holdout sites were generated, so they tuned too.** Fifteen of them had 304 rows in place of 1,000. The recordings have 4 or 6 nodes with 60 or 100 consecutive labels,
and every second node has the second sensor. Seeds differ by up to 10 points there, and by about 1.5 in the city.

## Options

| teachers | lidar nodes, seed 1 | mixed city, change on seeds 1 and 2 | masks and GPS | cameras and GPS | Raymobtime |
| --- | --- | --- | --- | --- | --- |
| none | 14.6 | | 40.6 | 57.2 | 22.6 |
| all | 50.2 | 1.6, 0.7 | 34.6 | 57.8 | 24.5 |
| all, and 64 unlabelled rows a step | 55.2 | | 30.9 | | |
| those with at most 1 to 1.25 times the student's label error | 27.9 | | 36.8 | | |
| CNNs, and others with clearly less error than the student | 46.8 | -0.7, -0.4 | 40.6 | 59.4 | 22.2 |
| the same with twice / half the weight | 49.4 / | / 0.6, -1.2 | | | |
| those that explain 5 to 10% of the labels | 45.8 | 1.6, 0.2 | 40.1 | 57.8 | 22.1 |
| the same, and unlabelled rows | | | 39.4 | 55.7 | 24.1 |

- The default is the last gate, except on nodes with few targets that lack a task. The position explains no blockage, and is the best teacher for beams.
- Wrong guess: that a teacher must be better than its student. At first both are at chance, which opens that gate for noise. Later the CNN has
  memorised its rows, which closes it for good teachers.
- Wrong guess: that the gain needs unlabelled rows. The labelled ones give nearly all of it.
- How well the student predicts the teacher separates nothing: the masks predict their useless GPS better than the city's cameras predict theirs.
- Unlabelled rows lost on two recordings with one CNN, so the reservoir needs two. No recording has two, so **the reservoir is measured on ray-traced data only.**

## Results

| seeds 101, 102, 103 | without the loss | with it | mean change |
| --- | --- | --- | --- |
| lidar nodes, who score 45.3, 31.8, 48.2 without peers | 14.4, 12.7, 12.5 | 54.2, 51.3, 57.8 | 41.2, which is 12.7 above no peers |
| the same, with each bridge's 304 rows as a fixed reservoir | | 56.4, 54.6, 56.3 | 1.3 more |
| the bridges | 74.3, 78.3, 73.5 | 80.7, 80.9, 78.0 | 4.5 |
| the mixed city | 70.0, 69.8, 69.7 | 68.8, 70.9, 68.2 | **-0.6** |
| DeepSense masks and GPS | 34.8, 46.4, 42.3 | 38.0, 47.1, 47.5 | 3.0 |
| DeepSense masks and boxes | 46.2, 46.1, 47.8 | 47.9, 47.0, 48.2 | 1.0 |
| DeepSense cameras and GPS | 54.4, 54.9, 59.4 | 61.1, 52.5, 59.4 | 1.5 |
| Raymobtime lidar and position | 21.6, 22.9, 22.1 | 23.2, 21.9, 23.2 | 0.6 |

No recording loses on average, and no gain on them exceeds the noise. The other recordings have no CNN, and train as before.

The real reservoir formed no generation on those bridges: they have too few rows, and the scene count takes 304 lidar frames for 10 to 210 scenes.
Other sensors' readings in place of the missing labels hardly raised that count. With three bridges that have a camera, a radar, 80 blockage labels and
1,000 rows, it formed one in round 5. Three camera nodes with beam labels then scored 58.2, 58.2 and 54.3 at round 20, against 57.1, 56.9 and 54.4.
That gain of 0.8 does not justify letting every client of the API influence the shared encoders.

## Open

- The mixed city lost on two of three fresh seeds, after gains on both tuning seeds. More seeds must tell whether that is noise.
- `cross-sensor.toml` has not run in the simulator, nor the reservoir on real processes.
- A fleet with only a small task, a useless second sensor and an unused task in its definition has no gate.
- No reconstruction attack models the consistency gradient. The generations' size follows from attacks on the label gradient of an MLP.
- A node with a mask and a drifting GPS scored 8 to 24 points in these runs, with or without the loss. [That is fixed](bugs/drifting-position.md), and they were not repeated.
