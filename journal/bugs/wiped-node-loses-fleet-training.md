# A node that is wiped during a rollout does not regain the fleet's training of the retained encoder

- State: fixed
- Rank: 2
- Promises: P26, P63
- Scripts: none
- Found by: the fault search (K4, seed 7538)
- Tests: `tests/node/test_replaced_logs.py::test_wiped_node_regains_the_retained_weights_of_its_neighbours`, `tests/node/test_retained_snapshots.py`

## How it showed

Beside an intact neighbour, a wiped node lost 3 to 4 points, and 16 with a sixth of the labels. A node with 20 labels took a
worse new encoder, and lost 26. In `audit changes --seed 302` the wiped node lost up to 4.2 points, and in fault seed 7538 13.

## Cause

No node relays a replaced log, so the [substitute](wiped-node-in-rollout.md) learned from the node's own samples alone.
A restored node likewise kept the weights of its copy.

## Fix

Holders keep a replaced log on disk, so that the change can be undone. They now send a snapshot of it on request, with their
sections of that time, through relays that need no definition (`node/snapshot_search.py`). The substitute takes these weights,
and those of the node's own logs for unchanged encoders. So does a retained model from an outdated disk with under half of the
others' evidence. A copy of the substitute keeps training alone, and replaces the fetched weights if it is significantly better.

In the line of `tests/node/test_rollout.py`, with three of four nodes wiped at once (one seed, simulated):

| labels | before the wipe | 30 rounds later, trained alone | fetched |
| --- | --- | --- | --- |
| 400 | 61.8 | 55.0 | 61.1 |
| 400 | 61.9 | 56.5 | 61.3 |
| 12 | 44.7 | 35.7 | 45.5 |

With 10% packet loss, the small node was still 3.1 points below its earlier score at the bound. In two runs of
`audit changes --seed 302`, the wiped node lost at most 2.3 and 1.8 points, against 4.0 in one before.

No fetch can help in seed 7538: all three nodes of the partition lose their disks before any can copy another's. P63 exempts such
nodes, but the checker counted a peer as a source because its empty disk had started one round earlier, and a node sends nothing in
that round. It now counts a wiped peer only if that could itself have recovered. That correction, not the fetch, makes the seed pass.

## Cost

Protocol 4 has another frame type. The snapshot shares the backlog's budget with the catch-up. While no holder has enough evidence,
the request is repeated once a round on each link that it crosses. The copy costs one more fit per round until it has had its updates.

## Attempts that failed

The node with 12 labels scored 34.1 with the weights alone, and 35.3 with the sections too. It recovered only once its heads
started anew and its steps were scaled to its rows, as under a log; those two changes were not measured apart.

At first only a substitute took the node's own logs. A restored node with two sensors then served the fetched encoder beside its copy's
unchanged one, and went from 85 to 29 (`restored_node_keeps_outdated_unchanged_encoder`).
