# A node that is wiped in a rollout loses the score of its retained local model

- State: fixed, unless the first ingest after the wipe has under half of the samples
- Rank: 2
- Scripts: `local_model_faults --variant rollout`
- Found by: an independent model that tested the selection of models
- Tests: `tests/node/test_wipe_in_rollout.py`, whose case of 400 rows is expected to fail

## How it showed

A real node with 1,000 labels served `local`, and retained it in a rollout of a worse encoder. After a wipe it fell from 90 to 80 points, and from 89 to 82 in another run, and stayed there. Without the wipe it kept 89.

## Cause

[The external record](bug-wipe-discards-local.md) described only the current model. So the node fetched the other holders' earlier encoder, which it had rejected before the rollout.

## Fix

The record keeps the number of samples of a selected `local` while a rollout retains that model. After a wipe, the node trains the earlier encoder alone, as it does when no holder has the weights.
Two real runs ended at 95 and 93 points, where they had had 88 and 90.

## Cost

The node answers 503 until that training ends or the bound has passed: in those runs, its first answer came about 5 rounds later than before.
The result is not compared with the fetched weights. A node that has under half of its samples in any round therefore fetches those, and keeps them when the rest arrive.
