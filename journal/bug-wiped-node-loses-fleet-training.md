# A node that is wiped during a rollout does not regain the fleet's training of the retained encoder

- State: open: a node that is wiped during a rollout trains the earlier encoder on its own samples alone, or with few labels takes the new one, and scores 3 to 26 points lower until the rollout ends or is undone.
- Rank: 2
- Promises: P26, P63
- Scripts: none
- Found by: the fault search (K4, seed 7538)
- Tests: `tests/node/test_substitute.py::test_wiped_node_regains_the_retained_weights_of_its_neighbours`

## How it showed

In fault seed 7538 a wiped node scores 13.2 points below its best; it was 21.2 with the rejected encoder. All nodes that
it can reach were wiped too. On real processes, beside an intact neighbour, the loss was 3 to 4 points, and 16 with a sixth of the labels.
A node with 20 labels took a worse new encoder, and lost 26.

`audit changes --seed 302` fails `node_regression`: its wiped node lost up to 4.2 points.

## Cause

The [substitute](bug-wiped-node-in-rollout.md) learns from the node's own samples alone.

## Fix

None. Fetching the retained weights needs a second log per sensor in every relay, and was not built. In seed 7538 no
reachable node has them.
