# Blockage at one site, in a mesh

## Problem

On DeepSense scenario 17, a node with 400 of a site's 1,566 windows had an F1 of 71.9 in a mesh of four, where a plain MLP on all windows has 82.1.
The guess was that `shared_antenna_peer_ids`, which pulls a beam head toward its neighbours' section, would close that for blockage too.

## Measurement

`python -m benchmarks.task_study.blockage_mesh DIRECTORY`: simulated, 60 rounds, seeds 101 to 103. Each cell is the mean F1 five frames ahead. The seeds differ by up to 4 points.

| case | 400 windows | 550 | 556 | 60 | the first node's encoders, with heads on all windows |
| --- | --- | --- | --- | --- | --- |
| Alone | 73.2 | 75.3 | 72.3 | 67.0 | 77.6 |
| **Mesh** | 73.0 | 77.2 | 77.1 | 75.7 | 78.9 |
| Mesh, with `shared_antenna_peer_ids` for blockage | 72.5 | 77.3 | 77.0 | 74.9 | 78.9 |
| One node with all windows | 78.9 | | | | |

## Decision

The setting stays limited to beam tasks, since it gains nothing here. A beam's section has a head's mean, up to phases. A blockage section is only a subspace of features,
so a stronger pull shrinks the head, and tells it nothing about the other nodes' labels.

On four real processes at 23767cc1, the first node has 73.7 and the MLP 82.2.

The mesh does help three of the four nodes, by 2 to 9 points. The first node's gap of 9 points to the MLP has two parts:

- 6 points are its head's labels: heads on all windows score 78.9 with the same encoders. That needs the other nodes' heads or samples, which never leave them.
- 3 points remain even for one node with all windows, against the MLP's 82.1 of the pilot. That MLP is trained end to end with a logistic loss; a node fits ridge and kernel heads.
