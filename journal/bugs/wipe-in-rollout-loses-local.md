# A node that is wiped in a rollout loses the score of its retained local model

- State: fixed
- Rank: 2
- Scripts: `local_model_faults --variant rollout`
- Found by: an independent model that tested the selection of models
- Tests: `tests/node/test_wipe_in_rollout.py`

## How it showed

A real node with 1,000 labels served `local`, and retained it in a rollout of a worse encoder. After a wipe it fell from 90 to 80 points, and from 89 to 82 in another run, and stayed there. Without the wipe it kept 89.

## Cause

[The external record](wipe-discards-local.md) described only the current model. So the node fetched the other holders' earlier encoder, which it had rejected before the rollout.

## Fix

The record keeps the number of samples of a selected `local` while a rollout retains that model. After a wipe, the node trains the earlier encoder alone, as it does when no holder has the weights.
Two real runs ended at 95 and 93 points, where they had had 88 and 90.

While it has under half of its samples, the node serves the fetched weights. Once more arrive, new encoders train alone beside those, and replace them when they score no less or are fully trained.
In the test's fleet it then goes from 70 to 86 in two rounds, and ends at 88 to 89, where it had had 89 to 90. Training on from the fetched weights ended at 84 under two roundings of three.

## Cost

The node answers 503 until that training ends or the bound has passed: in those runs, its first answer came about 5 rounds later than before.
A fully trained result is not compared with the fetched weights.
