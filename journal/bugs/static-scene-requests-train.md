# Requests with noisy frames of one static scene train as distinct scenes

- State: fixed
- Rank: 2
- Scripts: `static_scene_requests_train_as_distinct`
- Found by: an independent model that tested the clients
- Tests: `tests/model/test_reservoir.py::test_noisy_frames_of_static_scenes_do_not_train`

## How it showed

With `encoder.trains_on_requests`, 512 requests from a camera on an empty road formed a generation, which has no privacy budget. 12,800 of those frames entered 200 training passes. Two scenes gave none.

## Cause

A lone scene is isolated from nothing, and the other tests of the scene count need labels.

## Fix

A generation also needs frames that differ by more than their white noise, and that vary with another CNN's frames. The script now counts no request frame in 1,112 passes.

## Cost

Requests no longer train if a CNN's frames are unrelated to every other CNN's; the consistency loss had nothing to learn from those.
