# Noisy repeats of many static scenes earn a privacy budget (K14)

- State: open: a neighbour may rebuild static scenes if there are 15 or more with noise as large as their differences, or if a few are repeated beside 350 distinct rows.
- Rank: 2
- Promises: P15, P54
- Scripts: `benchmarks.reading_privacy.review`
- Found by: the journal
- Tests: `tests/data/test_noisy_scene_count.py`

## How it showed

1,200 such frames of 40 scenes count as enough samples for an unlimited budget. With 500 frames of 3 scenes shuffled among
450 distinct radar rows, the attacks gained 0.04, 0.10 and 0.16 on those scenes in 30 rounds, against a limit of 0.1.

## Cause

The count needs a gap between a scene's frames and all other rows. The budget depends on that count, and not on any one
scene's weight.

## Fix

None for these two cases. [Wipes](bug-privacy-budget-renewed.md) no longer renew the budget. On seeds 101 to 103, 20 rare
events now gain 0.08, and 5 or 20 static positions send nothing.

## Attempts

The [wider clustering rules](sample-buffer.md) that were tried earlier also merged up to half of the distinct rows of real
recordings.

A prototype took rows with equal labels for one scene if their residuals have the spectrum of white noise. It found 40 scenes with a label each, but not
40 with 8 labels or 100 with 64. And the rows that it found are also 1,200 independent samples of 40 classes, whose means a shared encoder must
learn (P5). No rule on the data can tell those apart, so the first case is given up.

The second has a fix left to try: give each recognised cluster the weight of one row in the encoder's steps, also if its rows are not consecutive. Counting by the scenes' participation ratio would give the second case 11 samples, and so
silence any vehicle that often stops.
