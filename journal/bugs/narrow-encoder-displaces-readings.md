# A node's score falls while a narrow encoder trains

- State: fixed
- Rank: 2
- Found by: the fault search, in seed 960418
- Tests: `tests/model/test_narrow_encoder.py::test_score_does_not_fall_while_a_narrow_encoder_trains`

## How it showed

A node with 300 labels started on an encoder of one hidden unit. It fell steadily from 72.8 to 63.0 points in 17 rounds, without a further fault.

## Cause

The kernel heads are weighted by squared error. The encoder learned the coarse shape of the beam powers, and so took weight from the head on the readings,
which fell from 0.62 to 0.38. Only that head resolved the best beam. These are the leave-one-out results late in the run:

| weight of the readings | 0 | 0.2 | 0.4 | 0.6 | 0.8 | 1 |
| --- | --- | --- | --- | --- | --- | --- |
| squared error | 1.15 | 1.02 | 0.99 | 1.04 | 1.19 | 1.44 |
| top-1 accuracy | 19 | 25 | 33 | 37 | 37 | 33 |

Stacking uses the same error, so it also dropped the snapshot that scored 70.0. A wrong guess was that held-out rows had trained: none had.

## Fix

If the readings' head alone scores significantly more than the encoders' heads, on rows that favour the encoders, it gets a weight of up to 0.6. The node now ends at 71.2.

| workload | fits that the rule changed | effect |
| --- | --- | --- |
| Fault seeds 950289, 950426, 970002 and 970003 | 0 of 1,090 | |
| Fault seed 970001, with a position encoder of 15 units | 37 of 149 | -0.4 to +0.5 points at the end |
| A lone node on real positions, 12 splits, seed 701 | none | |
| Real lidar, first 5 rounds | 0 of 40 | |
| `district`, first 4 rounds | 2 of 548 | not measured |

Those two raised a weight of 0.07 to 0.6, against the held-out rows. So the rule now at most doubles the fitted weight. Only the lidar row was measured with that limit.

A weight for each direction of the targets would need no such rule, but changes every model, and is untried. Stacking still follows the squared error alone.

## Release 0.5.0 lacked the fix

With 33048d6e, `test_new_samples_compare_the_models_too` failed: one node's gain on 21 new rows went from -5.2 to -2.8 points, against a limit of -5.
That test needs a far worse model, and the fix makes a narrow encoder's model better. It also passed by chance, on 6 to 50 rows a node. It now runs without kernel heads and on over 100 rows a node, with the same limit.
Seed 960418 passes again. The cost in `district` is still not measured.

## The weight of 0.6 was too low

The test failed under 7 of 12 roundings, by a loss of up to 3.3 points, although the readings' head had its weight of 0.6 in every round.
The weight now rises further, to 0.7 at five standard errors. The largest loss is then 1.1, and the last score 76.2 to 78.2 in place of 73.0 to 75.9.
A weight of 0.8 gained another point in this case, and 1 lost it again. The smaller change was kept, since no other workload was measured.
