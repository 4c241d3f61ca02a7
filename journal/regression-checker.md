# The `regression` checker

## Problem

A group's ready nodes may not score more than 2 points below their best earlier mean of three scored rounds. The set of
ready nodes changes with every fault, and nodes differ by 40 points, so the definition needs a choice of baseline.

## Options

The cases are made-up scores, and are tests in `tests/report/test_regression.py`.

| baseline | failure |
| --- | --- |
| The group's mean over whichever nodes were ready | A 90-point node that goes down beside a 50-point one is a loss of 20. |
| Each node's own best mean | The mean of maxima exceeds any mean that the group had. Two nodes that peak at 84 in turn and are otherwise at 80 lose 3.5, although the group never moved by more than 1.5. |
| Only nodes that were ready in all three rounds | A window may hold one node, with its full noise. |
| **Each node's last three ready scores up to a common round; the maximum over that round** | None of these. A node that returns is compared with its scores from before it left. |

Each node's test set is the same in every round, so sampling noise cancels.

## Exemptions

- After `drift` or `dead_sensor`, earlier scores describe another problem. Excusing the targets for the rest of the run
  would hide later faults, so their baseline starts again when the recovery ends.
- A wiped node can only recover an encoder from a holder of that sensor, over links that work in both directions and
  nodes that run. It stays excused for 2 more rounds, because a heal may fall on the instant of scoring.
