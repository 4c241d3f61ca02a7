# A node in a rollout refuses requests when it reaches the fleet's log

- State: fixed
- Rank: 2
- Found by: the fault search, in seed 950289, and in 950296 with `--publications`
- Tests: `tests/node/test_heal_in_rollout.py::test_node_whose_provisional_encoder_has_a_weight_serves_it_throughout_the_catch_up`

## How it showed

A node began a rollout while it was cut off, and its provisional copy of the new encoder earned a weight. At the heal it answered 503 until its next
commit. In seed 950296 it then fell from 48.8 to 41.2 points for two rounds.

## Cause

Reaching a verified holder starts a catch-up. Only a wholly frozen model was exempt from that wait, so the committed mixture stopped serving. The next
commit restored the answers by taking all weight from the current model.

## Fix

In a rollout, the current model has a weight only if the held-out rows prefer it to the replaced one. That test does not depend on which log the node follows.
So any mixture of an open rollout serves through a catch-up, and a current model that has a weight may keep it. An outdated disk still waits.
