# Frames with a small object count as repeats of the empty road

- State: fixed
- Rank: 2
- Scripts: `small_objects_count_as_static_scene`
- Found by: an independent model that tested learning among neighbours
- Tests: `tests/data/test_retention.py::test_small_objects_are_no_repeats_of_the_empty_scene`

## How it showed

A pedestrian shortened one of 64 distances by 15 deviations of the noise. Its recall was 37 to 49, at a held-out score of 100.

## Cause

A scene's labels were tested against the nearest readings and a linear fit. Neither finds an object at a random index.

## Fix

Such an object adds to a reading's distance from the centre of the scene. If the rows with atypical labels rank clearly further from it than the others, they leave the scene.
The script's recall is 95.

## Cost

If they are over an eighth of a window, the empty frames between them train too. An object that is small against the noise of all values together is still missed.

`benchmarks.reading_privacy.review --sensors radar --sample-counts 40 --iterations 0 --seeds 101 --round-count 70` gives the same figures as before for the situations
`static-scenes`, `mislabelled-scenes`, `mixed-scenes`, `flagged-scenes` and `rare-events`.
