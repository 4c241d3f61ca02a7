# A fixed terminal among scattered, noisy vehicles is no scene

- State: open: A fixed terminal with a varying best beam can displace a few passing vehicles if their rows are scattered among its own and have metres of noise; ingest the vehicles' rows together.
- Rank: 2
- Promises: P2, P100
- Scripts: `noisy_vehicles_hide_fixed_terminal`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_heavy_tailed_readings.py::test_fixed_terminal_among_scattered_vehicles_is_a_scene`

## How it showed

With 4 m of GPS noise, the accuracy along the road is 17, against 48 in 0.3.0.

## Cause

The [fix for heavy tails](bug-heavy-tails-count-as-scene.md) takes scattered rows for a tail unless their nearest readings clearly
predict their labels. That fix stays, since the bug that it removes needs only 1% of glitches.

## Attempts that failed

A correlation of 0.25, in place of 0.5, finds the terminal, but merges 1 of 135 heavy-tailed sets of 4 to 16 values, in place of none.
One of 0.15 for readings of 2 or 3 values passes the script, but merges 71 of 360 such sets in place of 14.

The change that caused this stays: without it, 1% of outliers take the accuracy from 86 to 13.
