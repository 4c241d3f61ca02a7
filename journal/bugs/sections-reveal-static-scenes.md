# A neighbour could rebuild a node's static scenes from its sections

- State: fixed
- Rank: 1
- Promises: P15, P52, P54
- Scripts: `sections_reveal_repeated_readings`
- Found by: an independent model that tested security
- Tests: `tests/sheaf/test_section_privacy.py::test_repeats_of_a_scene_count_once`

## How it showed

From the sections of 120 frames of 3 scenes, the script rebuilt the scenes at a cosine of 0.99.

## Cause

A section spans the embeddings of the contributed rows, and its minimum of 40 counted rows.

## Fix

The contributed rows, which are the oldest, need 32 distinct scenes by the privacy budget's rule, in the sensor with the most
repeats. A further batch of rows must add 8, since the difference of two sections spans that batch. The label stalk has the
same rule.

## Cost

A node with one sensor that never changes no longer contributes; it still relays and uses sections. In a simulated fleet of
40 nodes with 40 to 600 synthetic samples, none of 80 heads contributed fewer rows. Recorded data was not measured.

## The attack

`python -m benchmarks.reading_privacy.review --sections --hub-sample-count 0 --round-count 150` fits readings whose
embeddings span the mean section, or whose ridge head matches it. The leaf is the only contributor. The limit on the gain is
0.1.

| readings | samples | seeds | gain | worst seed |
| --- | --- | --- | --- | --- |
| static scenes of 12 values, before the fix | 3 / 10 / 20 / 30 scenes | 1 | **0.45** / 0.05 / **0.16** / 0.05 | |
| camera / lidar / radar / position | 40 | 101 to 103 | 0.03 / 0.01 / 0.03 / -0.01 | 0.05 |
| 12 values | 40 | 101 to 103 | 0.02 | 0.07 |

On 3 scenes this attack is weaker than the script, which has 256 restarts, so its figures are lower bounds. Sections have no
lifetime budget, and scenes that [are not recognised](unrecognised-static-scenes.md) count as rows here too.
