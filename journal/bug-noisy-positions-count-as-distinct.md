# Noisy repeats of static positions count as distinct samples

- State: fixed from about 60 frames on; open for fewer, for scenes that differ by less than about half their noise, and for an eighth of the sets in mixed units
- Rank: 2
- Scripts: none
- Found by: [the attacks on streams](stream-privacy.md#attacks-with-the-count-for-all-labels)
- Tests: `tests/data/test_noisy_scene_count.py::test_noisy_static_positions_count_once`, `::test_few_overlapping_positions_count_about_once`, `::test_overlapping_scenes_of_short_readings_count_once_in_any_units`; expected to fail: `::test_two_short_scenes_that_differ_by_less_than_their_noise_count_once`, `::test_all_sets_of_scenes_in_mixed_units_count_once`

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

The rules for overlap and for [shared detail](bug-few-noisy-frames-count-as-distinct.md) estimate the noise from the median eigenvalue, and so need 32 values. Shorter readings were exempt.

## Fix

`data/noise_floor.py` counts readings of 6 to 31 values. It removes the labels' linear effect, and looks for a floor of equal eigenvalues, which white noise leaves and precise readings lack.
Rows whose components above that floor differ by no more than it count as one scene. The count applies only up to 40, since more scenes stay under the limit without a budget.

None of 800 sets of 24 to 200 independent synthetic positions was limited. Of sets with 5 or 10 scenes and a noise of 0.2 to 0.6, it missed 17% at 24 frames, 4% at 40 and none from 60 on.

In mixed units, the noise is white in neither the readings nor their standardised columns. The count therefore also scales each column by the part that the others do not predict.
Of 40 sets of 12 scenes with one large column, it missed 22 without that and misses 5.

## Cost

Independent samples of 6 to 31 values lose their budget if they have white noise on every value, and at most 40 of them can be told apart under it. Their node then trains `local` encoders, and still receives the shared ones.
Synthetic positions with an added noise of 0.6 are such samples; [a single road is not](bug-noisy-road-counts-as-few-scenes.md). Readings of under 6 values, such as those of the DeepSense positions, are unaffected.

## Attempts that failed

- Requiring four rows for each value left all sets of under 48 positions uncounted. Two suffice.
- A stricter test of the floor missed up to 19% of the sets of 200 frames, and gained nothing.
- Rows that are white as a whole must keep their budget, since independent features are. Two scenes that differ by less than chance are such rows; the attack then finds their common mean.
- With under 16 rows for each value, the scaling for mixed units limited 73% of the sets of 24 independent positions.
