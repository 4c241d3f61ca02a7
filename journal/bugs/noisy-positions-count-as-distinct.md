# Noisy repeats of static positions count as distinct samples

- State: fixed by [a simpler rule](#the-rule-that-replaced-the-exemptions); open for under a tenth of the sets in very mixed units
- Rank: 2
- Scripts: none
- Found by: [the attacks on streams](../stream-privacy.md#attacks-with-the-count-for-all-labels)
- Tests: `tests/data/test_noisy_scene_count.py::test_noisy_static_positions_count_once`, `::test_few_overlapping_positions_count_about_once`, `::test_overlapping_scenes_of_short_readings_count_once_in_any_units`, `::test_short_readings_earn_a_budget_only_from_64_rows_of_over_40_scenes`, `::test_static_positions_count_once_if_their_noise_differs_between_values`, `::test_two_short_scenes_that_differ_by_less_than_their_noise_count_once`, `::test_all_sets_of_scenes_in_mixed_units_count_once`

## How it showed

On 500 frames of 20 positions with a noise of 0.6, an attack gained 0.108, and 0.145 on the worst seed. The limit is 0.1. Nobody had tried fewer positions, which leaked far more.

The table has the greatest gain of any fast attack on seeds 711 to 713, over noises of 0.2, 0.6 and 1.2, after 30 rounds. The readings' own deviation is 0.46. At 500 frames the labels were indices, flags and fading sweeps, and
otherwise indices. The command is `python -m benchmarks.reading_privacy.review --situation indexed-scenes --sensors position --iterations 0`, with `--frame-noise` and `--frame-count`.

| positions | before, 500 frames | now, 500 frames | 100 frames | 40 frames |
| --- | --- | --- | --- | --- |
| 2 | not run | **0.71** (1 seed at noise 1.2; else nothing is sent) | **0.59** (the same) | not run |
| 5 | 0.63 | nothing is sent | nothing is sent | **0.18** (noise 1.2) |
| 10 | 0.31 | nothing is sent | nothing is sent | **0.31** (noise 1.2) |
| 20 | 0.20 | nothing is sent | 0.01 | **0.25** |
| 40 | 0.08 | 0.07 | not run | not run |

## Cause

The rules for overlap and for [shared detail](few-noisy-frames-count-as-distinct.md) estimate the noise from the median eigenvalue, and so need 32 values. Shorter readings were exempt.

## Fix

`data/noise_floor.py` counts readings of 6 to 31 values. It removes the labels' linear effect, and looks for a floor of equal eigenvalues, which white noise leaves and precise readings lack.
Rows whose components above that floor differ by no more than it count as one scene. The count applies only up to 40, since more scenes stay under the limit without a budget.

None of 800 sets of 24 to 200 independent synthetic positions was limited. Of sets with 5 or 10 scenes and a noise of 0.2 to 0.6, it missed 17% at 24 frames, 4% at 40 and none from 60 on.

In mixed units, the noise is white in neither the readings nor their standardised columns. The count therefore also scales each column by the part that the others do not predict.
Of 40 sets of 12 scenes with one large column, it missed 22 without that and misses 5.

## Cost

Independent samples of 6 to 31 values lose their budget if they have white noise on every value, and at most 40 of them can be told apart under it. Their node then trains `local` encoders, and still receives the shared ones.
Synthetic positions with an added noise of 0.6 are such samples; [a single road is not](noisy-road-counts-as-few-scenes.md). Readings of under 6 values, such as those of the DeepSense positions, are unaffected.

## Attempts that failed

- Requiring four rows for each value left all sets of under 48 positions uncounted. Two suffice.
- A stricter test of the floor missed up to 19% of the sets of 200 frames, and gained nothing.
- Rows that are white as a whole must keep their budget, since independent features are. Two scenes that differ by less than chance are such rows; the attack then finds their common mean.
- With under 16 rows for each value, the scaling for mixed units limited 73% of the sets of 24 independent positions.

## The rule that replaced the exemptions

The count above leaked through each of its exemptions: few rows, white rows, and [roads](noisy-road-counts-as-few-scenes.md). Short readings now earn a budget only from 64 rows of which over 40 count as
distinct. The test for roads is deleted, with its three statistics and seven constants.

**Few rows.** Below 64 rows no threshold separates the two kinds. This is the floor's flatness, for 200 independent sets of synthetic positions and 3,200 static ones at each size:

| rows | independent: 90%, 99% | static: least, 1% |
| --- | --- | --- |
| 24 | 0.88, 1.34 | 0.35, 0.60 |
| 40 | 0.85, 1.35 | 0.29, 0.66 |
| 64 | 0.56, 0.81 | 0.54, 0.77 |
| 200 | 0.31, 0.40 | 0.75, 0.88 |

**White rows** keep their budget only if they are white about the origin. The attack on two close scenes had found their common mean, and such rows have none.

**21 to 40 groups** first kept their small budget. 20 scenes in 500 frames with a noise of 0.15 then counted 21 to 26, and an attack gained 0.12 on the one seed that sent updates.
A minimum of 64 distinct readings would have been simpler still, but a precise road counts only 48, by the radius of near-duplicates.

**Units.** The count used the readings' units, standardised columns, and each column's part that the others do not predict. The last two are replaced by the part that the labels do not explain, and
columns with two values are left out of the first. The table has the percentage of static sets that could earn a budget, at 64 to 500 rows of 1 to 20 scenes with five kinds of labels.

| noise | before | now |
| --- | --- | --- |
| equal | 2 to 10 | 0 to 1 |
| deviations from 0.5 to 1.5 | not run | 0 to 1 |
| none on the flags | about 25 to 40, before the flags were left out | 0 to 1 |
| equal, and then each value in a unit from 0.01 to 100 | 82 to 89 | 7 to 9 |

Most of the remaining sets have little noise, and so no floor. In one unit, the search for isolated clusters finds them. No attack was run on them.

The dropped view had also taken the budget from 50 to 75% of the independent synthetic sets with 200 or 500 rows and only blockage labels. Now none of 100 sets at each size is limited.

### What failed

- Each column's noise as the part that both the labels and the other columns leave is an upper bound in any units, and missed only 1 to 5% of the mixed sets. It also limited nearly all independent positions.
- The exemption of long readings whose white part explains the labels missed 38% of the static sets at 500 rows.
- A flatness of 0.35 missed fewer mixed sets than 0.6, but took the budget from 12 weakly correlated features that determine their class.

### Attacks

`indexed-scenes`, `fading-scenes` and `flagged-scenes` with 2 to 40 positions, and 10 or 24 users evenly along a line with fading sweeps, in 64, 100 and 500 frames with a noise of 0.15, 0.6 and 1.2 (seeds 721 to 723):
no set counts over 40, so none sends an update. Independent positions have these gains with all attacks of the main command (300 rounds, seeds 101 to 103):

| samples | greatest mean gain | worst seed |
| --- | --- | --- |
| 50 | nothing is sent | |
| 64 | 0.019 | 0.053 |
| 100 | 0.013 | 0.045 |
| 200 | 0.023 | 0.038 |

With 50 or 70 positions, a noise of 0.05 to 0.3 and indices or fading sweeps, 36 cases on the same seeds had a greatest mean gain of 0.053, and a worst seed of 0.058.

### Cost

`label-stream` in lockstep, with and without the two minimums, in points:

| seed | round 10 | 20 | 30 |
| --- | --- | --- | --- |
| 11 | 60.2, 61.4 | 75.6, 75.0 | 80.3, 80.4 |
| 12 | 55.2, 59.3 | 72.8, 72.1 | 78.5, 78.2 |
| 13 | 57.5, 57.8 | 71.9, 70.4 | 76.4, 75.7 |

The stream cities were not run both ways. The rule limits no independent synthetic set from 64 rows on, so it costs them what a plain minimum of 64 does: in a model, 0.3% of the gap, and 8% without label-rich nodes.
