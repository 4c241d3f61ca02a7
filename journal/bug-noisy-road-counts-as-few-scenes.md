# Independent samples of a noisy road count as a few scenes

- State: open
- Rank: 2
- Promises: C3, C4
- Scripts: `noisy_road_sends_no_update`
- Found by: an independent model that tested label corrections
- Tests: expected to fail: `tests/data/test_noisy_scene_count.py::test_independent_samples_of_a_noisy_road_keep_their_budget`

## How it showed

Two nodes had 2,000 independent samples each from one road, with 16 values and white noise of a twentieth of their range. Their neighbour with 20 labels scored 57.
It scores 88 without [the count of short readings](bug-noisy-positions-count-as-distinct.md). The two nodes score 93 either way.

## Cause

`data/noise_floor.py` counts how many readings the noise lets one tell apart. On a road that is about 16, and an update needs about 24.
With 8 or 16 values, the limit of 40 applied from a noise of a fortieth of the range, and not at a hundredth.

## Why it is open

With beam indices or fading sweeps as labels, such a road gives nearly the same rows as 20 static users along it, whose readings the count protects.
Without the count, an attack on 5 static positions gains 0.63 against a limit of 0.1, which is the worse bug. No fix was attempted.
