# Low-rank replicas and snapshots

## Problem

A holder of ResNet-18 kept six dense vectors of 43 MiB for its log: the weights, the momentum and the served average, each for the newest and for the served entry. Applying an entry made three more for each.
Its snapshot had 6.0 MB, which takes 47 rounds of a whole budget of 128,000 bytes. A wiped node was not ready after 41.

Both hold little information. The flat vector of a pretrained encoder starts at zero, and each entry adds a matrix of rank about 5.

## Options

| option | result |
| --- | --- |
| Apply entries in place | By our count it saves 3 of 12 vectors, and needs a rule for who may still read each array. Not built. |
| Keep the served weights of each pending activation in float16 | By our count it saves 1.5 vectors. Not built. |
| Replay the served entry from the snapshot when a fit needs it | Up to 4 s a fit, at the 68 ms that an entry takes. Not built. |
| A coarser scalar quantiser for the snapshot | 0.7 bits a weight would lose about 40% of the energy. Not built. |
| **Run the optimizer on one coefficient for each entry, and truncate the snapshot to rank 48** | Below. |

The optimizer is linear, with the same rates for every matrix. So `sync/factored.py` calls the dense replica's own `apply_step` on a vector of coefficients, and computes weights only on request.
The truncation must be bit-identical on every holder. `sync/fixed_point.py` therefore runs a subspace iteration whose products have integer operands.

One real log of two holders with pretrained weights: 58 steps on 1,500 frames of 48 px from DeepSense scenario 5. Both kinds of replica replayed it, on one busy core.

| | dense | factored |
| --- | --- | --- |
| Memory of a replica | 129 MiB | 12 MB of factors, which all replicas share |
| Replay of all steps | 4.0 s | 0.4 s, and 0.1 s for each vector that is needed |
| Difference of the weights | | 3e-6 of their norm |
| Snapshot | 6.00 MB | 0.95 MB |
| Its error, of the large matrices' energy | 2.6% | 2.1% |
| Points of a kernel head after it; 62.3 before | 63.4 | 63.3 |

In `wiped_node_with_backbone_is_not_ready`, the node is now ready after 14 rounds, in which its peer sends 1.3 MB (one run).

## What failed

Two passes of Gram-Schmidt were not enough for a matrix of lower rank than the snapshot's. The remaining rows are rounding errors, lost their orthogonality, and gave an error of three times the norm.
The real log had full rank and did not show it; a unit test did. Four passes are stable.

## Open

- Only a log's first snapshot was measured. The spectrum of a log with hundreds of holders and thousands of steps may be flatter, and each snapshot replaces the holders' weights.
- The rank is fixed at a log's first entry. Logs of earlier releases stay dense, and so do those whose budget is over a byte for every 32 parameters.
- The digest covers the factors and the coefficients, but not the product that gives the weights.
- The bound on reconvergence, `enroll` and `plan` still assume dense snapshots.
