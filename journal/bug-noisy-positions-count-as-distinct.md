# Noisy repeats of static positions count as distinct samples

- State: open
- Rank: 2
- Scripts: none
- Found by: [the attacks on streams](stream-privacy.md#attacks-with-the-count-for-all-labels)
- Tests: `tests/data/test_noisy_scene_count.py::test_noisy_static_positions_count_once`

## How it showed

On 500 frames of 20 positions with a noise of 0.6, an attack gains 0.108, and 0.145 on the worst seed. The limit is 0.1.

## Cause

With so few values, overlapping scenes look like independent samples of a smooth distribution. The rules for overlap and for [shared
detail](bug-few-noisy-frames-count-as-distinct.md) need 32 values to estimate the noise.

## Attempts that failed

None was run. Counting all such readings as repeats would end the shared training of every position encoder.
