# Noisy repeats of many static scenes earn a privacy budget (K14)

- State: fixed
- Rank: 2
- Promises: P15, P54
- Scripts: `benchmarks.reading_privacy.review`
- Found by: the journal
- Tests: `tests/data/test_noisy_scene_count.py`, `tests/model/test_scene_weights.py::test_idle_scenes_beside_events_weigh_like_a_few_rows`

## Resolution

Rows that may be either repeats or samples of one class count as repeats, and an idle scene is always thinned.
[The scene count](../scene-count.md) has the rule, its cost and its limits.

## How it showed

1,200 such frames of 40 scenes count as enough samples for an unlimited budget.

## Cause

The count needs a gap between a scene's frames and all other rows. A [repeated scene](repeated-scene-stands-out.md) keeps its
weight if under 128 rows would remain, or if the others' labels hardly vary.

## Attempts that failed

The [wider clustering rules](../sample-buffer.md) also merged up to half of the distinct rows of real recordings.

A prototype took rows with equal labels for one scene if their residuals have the spectrum of white noise. It found 40 scenes with a label each, but not
40 with 8 labels or 100 with 64. And the rows that it found are also 1,200 independent samples of 40 classes, whose means a shared encoder must
learn (P5). No rule on the data can tell those apart.

The only idle scene beside events is such a mean too. Thinned to two rows, it still holds all the labels' variance, which leaves the node no budget.
