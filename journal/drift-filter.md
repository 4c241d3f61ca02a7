# A change-point filter in place of the residual head

Since 0.6.0, [declarations and local experts](site-changes.md) replace the inferred corrections of this entry.

## Problem

The residual head had one change point for the whole site, and six guards against noise. Faulty labels still moved old ones, an obstacle's
correction could lapse, and a report with one outlier cost 89 points. In fault seed 90482 the rotation estimator cost a cut-off node 19.

## Decision

The rotation estimator stays. A stateless filter then compares a rotation, a local change, random labels and a stuck receiver by kernel regression,
with each block of correlated frames as one observation. It also checks the estimator's result. The stored drift state is only the reports' prior, whose
format is unchanged, so there is no migration step.

## Results

`python -m benchmarks.task_study.changes DIRECTORY` runs simulated events in a production node. These are the four position sites of DeepSense 6G with seeds
101 to 103; tuning used seeds 1 to 7 of the same recordings. The filter is that of 53f5d3bb, before the last three rows of the next section.

| | 0.4.0, random order | filter | 0.4.0, drives | filter |
| --- | --- | --- | --- | --- |
| Mean score at the end, no change | 79.9 | 79.9 | 79.2 | 79.4 |
| Median labels or drives to recover: rotation | 16 | 12 | over 8 | 8 |
| with a report | 16 | 8 | over 8 | 2 |
| obstacle | 64 | 32 | 8 | 4 |
| Mean score after a rotation and 4; 12; 32 labels, or 2; 4; 8 drives | 55; 73; 75 | **12; 66**; 78 | 14; 26; 62 | 36; 55; 65 |
| Mean score after one beam for all and 32; 64 labels, or 4; 8 drives | 55; 67 | **14**; 99 | 47; 74 | **9; 58** |
| Worst loss: 16 random labels, or 2 drives | 6.6 | 2.1 | 13.2 | **20.5** |
| stuck receiver | 14.9 | 4.7 | 34.3 | 19.3 |
| report and one outlier | 88.8 | 5.6 | 0.8 | 1.0 |

Bold figures are worse than before. Four labels no longer suffice without a report. At the site with the largest position errors a rotation
can need 16 labels or more. On eight tuning runs with drives, the worst losses were 4 for random labels and 6 for a stuck receiver.

**The 20.5 is the cost of the overwritten labels.** On the same sites and seeds, two drives without any labels cost up to 20.8, and two with random ones 21.1. Against the unlabelled
drives, random labels cost at most 8.1 and a stuck receiver 13.1. After 1, 2 and 4 drives the means are 73.4, 73.5 and 76.1 without labels, and 72.2, 74.0 and 77.1 with random ones.

On camera drives, with seed 101 alone, the scores after 1, 2, 4 and 8 drives were:

| | 0.4.0 | filter |
| --- | --- | --- |
| rotation | 3, 5, 9, 96 | 4, 97, **5**, 96 |
| with a report | 3, 5, 9, 96 | 96, 96, 97, 96 |
| obstacle | 63, 63, 65, 92 | 63, 63, 65, **72** |

A replay on half of the beam nodes of `benchmarks/drift_heads.py`, with ridge heads and one tuning seed, gives these beam points without; with a report:

| | no drift | fraction 0.2 | fraction 0.5 | 3 codebooks | 2 labels a round | gradual |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 88.5; 88.4 | 73.5; 82.7 | 42.4; 71.2 | 35.8; 58.3 | 82.6; 82.7 | 75.9; 76.0 |
| filter | 88.5; 88.4 | 73.4; 82.6 | 42.5; 67.0 | 29.1; 56.4 | 81.3; 81.3 | 75.6; 75.2 |

`drift-small` with seed 201 closes 87% of its gap at 2d7daffb, and still misses its 90%. Earlier releases closed [85 to 87%](bugs/small-drift-misses-expectation.md).

An estimate on an unchanged site takes 18 ms for 89 rows and 70 ms for 1,521, against 18 and 55. Blockage gains 3 and 10 F1 points after a moved obstacle, on two seeds.

## Each change by itself

Unless stated, these are replays on fixed encoders with tuning seeds.

| change | effect |
| --- | --- |
| Held-out rows calibrate the estimator's errors. | In seed 90482 they had errors of 0.037, and trained rows 0.021. The false rotation is gone, also with prior odds 10 times as high. In a node, 34 of 40 true rotations are found at 12 labels, in place of 38. |
| A rotation without a report needs 5 labels, not 4. | None of 120 bursts of 4 random labels rotates; the estimator alone had 2, and with the filter's check 1. The case with 3 codebooks falls from 36.2 to 29.1. |
| A report needs 2 labels. | An outlier costs nothing in place of 83 points. Fraction 0.5 falls from 71.2 to 69.0. |
| The estimator also tries two flatter codebooks. | Together with a preference for its result, the camera scores 96 after 12 labels, in place of 89; 0.4.0 had 77 on two of those seeds. |
| Equal labels are stuck ones, not a local change. | The worst loss on position drives falls from 76 to 31, and to 10 with the later changes. |
| Blocks follow the slowest of readings, features and outcomes. | A camera drive is about 5 blocks, not 20. With 16 blocks required before a change, an unchanged camera site keeps 96 points, in place of 62. |
| All rows predict, not a sample. | An unchanged site with 1,024 rows gave 35 nats for a rotation. With 3,000 rows no hypothesis now exceeds 3. |
| Blockage's outcome is the number of blocked horizons. | The evidence for a moved obstacle rises from 4 nats to 26. |
| The readings must have predicted the earlier labels. | In fault seed 6502, a third or more of two nodes' labels had been replaced as random, for up to 28 points. |
| A stuck receiver pays for the choice of its beam. | It removes the only correction in about 450 estimates of 15 fault seeds. |
| Random labels may follow a rotation. | The camera's correction had lapsed at 4 drives. No earlier row predicts the last two of those, so all four had counted as random. |
## What failed

- A test for outcomes that jump between consecutive frames corrected 98% of bursts on drives, in place of 45%. In a nearest-neighbour replay on seeds 1 to 10, the mean loss fell only from 0.9 to 0.7 points
  and the worst from 9 to 8, and it changed correct labels in 7% of unchanged histories.
- Refusing an estimated rotation that the filter does not confirm cost 7 points with a report. The filter's kernel is weak on few rows.
- Preferring the filter's own rotation cost gradual rotations 2 points on average, and one node 54.
- An allowance of 0.06 nats a block hid the bias of sampled predictors, but let an obstacle's correction lapse.
- Replacing labels that only the features fail to predict would keep an encoder from learning them, so those stay.

## Open

- A stuck receiver and an obstacle that leaves one beam are the same input. Protecting against the first delays the second.
- Camera drives with under 16 earlier blocks get no protection from random labels, and lost up to 19 in the replay, as under 0.4.0.
- On camera drives, an obstacle was followed more slowly than under 0.4.0. That is not diagnosed.
- Beam indices still need 6 labels after a report.
- `scenarios/drift.toml` was not run with the filter.

## Abstaining

A rotation needs four supporting labels, a long run of one beam corrects nothing, and interleaved users count as drives.
`benchmarks.task_study.changes` gave these mean scores on the four position sites, with seeds 101 to 103, one run of each version. The later one also has that day's changes of the retention.

| | 48160976, random order | abstaining | 48160976, drives | abstaining |
| --- | --- | --- | --- | --- |
| No change, at the end | 79.9 | 79.9 | 79.5 | 79.5 |
| A rotation and 8; 12; 32 labels, or 2; 4; 8 drives | 63; 66; 78 | 63; 66; 78 | 36; 55; 70 | 36; **51**; 71 |
| A reported rotation and 4; 8 labels, or 1; 2; 4 drives | 70; 73 | **57**; 73 | 42; 51; 61 | **11**; 59; 68 |
| An obstacle and 32 labels, or 4 drives | 76 | 76 | 69 | 71 |
| One beam for all and 64 labels, or 8 drives | 92 | **27** | 59 | 63 |
| Worst loss: random labels | 3.2 | 2.1 | 20.1 | **24.3** |
| a stuck receiver | 3.2 | 3.6 | 26.7 | 27.6 |
| a report and one outlier | 6.6 | 4.8 | 1.5 | 1.5 |

Bold figures are the cost. Two drives of a stuck receiver cost up to 24 points more than two unlabelled ones, as they did at 48160976 (23); the manual had an older 13. That is not diagnosed.
