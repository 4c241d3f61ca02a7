# A node's gain over training alone

This estimate is now only the fallback for a node without new labels; see [the results](operator-results.md).

## Problem

An operator could not tell whether the mesh helps a node. The testbed's `local` reference needs test samples and a
second run.

## Options

| baseline | verdict |
| --- | --- |
| The node's head without the sheaf | Free, but it leaves out the shared encoder. Not built. |
| A head on the initial encoder | Cheap, but a node alone would train its encoder, so it overstates the gain. Not built. |
| A second model, trained alone in every round | Doubles the training's CPU. Not built. |
| The same in every eighth round, for 30 of its rounds | Chosen. It shares the sample buffer, so both models hold out the same rows. |

It waits 32 rounds so that it does not compete with a node's start and catch-up. The intervals were not tuned.

## Check

16 simulated nodes with 30 to 800 samples, radar or camera, round 64, with the baseline in every second round. The true
gain is the score on test samples minus that of a run with `encoder.sync=none` and `sheaf.mode=off`.

| seed | true mean | estimated mean | RMS error per node | nodes within their margin | median margin |
| --- | --- | --- | --- | --- | --- |
| 101 | 8.7 | 11.5 | 14.4 | 15 | 29 |
| 102 | 10.4 | 5.8 | 17.2 | 15 | 29 |
| 103 | 8.9 | 1.3 | 15.4 | 16 | 30 |

The margins hold (46 of 48), but they are wide, because a node holds out a tenth of its few samples. For one small node
the estimate says little; a fleet's mean has an error of about 15 points over the root of its node count. Scoring new
samples with both models, as a rollout does, would narrow it on nodes that receive labels.
