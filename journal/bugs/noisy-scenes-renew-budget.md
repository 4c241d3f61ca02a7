# New frames of noisy static scenes renew the privacy budget

- State: fixed
- Rank: 2
- Promises: P53
- Scripts: none
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/test_exposure.py::test_new_frames_of_the_same_scenes_get_no_new_budget`

## How it showed

A holder counted 480 frames of 128 values as 40 scenes. Other frames of those scenes matched its account in only 1 or 2 of 12 trials,
if the noise was near the scenes' difference. A rolling window would then get a new budget with each turnover.

## Cause

A probe was the hash of one frame, and matched within a third of the distance between scenes, whatever the noise.

## Fix

A probe is the hash of a scene's mean, and matches at least as far as that scene's frames scatter. Both cases now match in 12 of 12.
Frames that are [not recognised as repeats](unrecognised-static-scenes.md) still count as new readings.

## Cost

At such noise, other scenes match too, and get no new budget. At a noise of 0.3 of the signal, none did.
