# A holder that dies in a young log costs the others a few points for good

- State: open: In a fleet of under 16 holders, one that is absent early in a log can leave the others' shared encoder 1 to 6 points lower.
- Rank: 2
- Promises: C4, C17
- Scripts: `dead_holder_freezes_learning`
- Found by: an independent model that tested the log
- Expected to fail: `tests/sync/log/test_movement_limit.py::test_average_of_a_young_log_makes_up_for_its_wait_for_a_dead_holder`

## How it showed

Four nodes have 2,000, 2,000, 40 and no labels. The last dies at entry 16. Each figure is from one run.

| | with the limit, no death | with the limit | before the limit |
| --- | --- | --- | --- |
| real nodes: the small node's score at entry 37 | 80 | 67 | 90 |
| at entry 87 | 88 | 84 | 90 |
| at entry 86, with another seed | 92 | 86 | not run |
| simulated: linear probes of the two large sites at round 120 | 78, 80 | 77, 77 | 79, 82 |

## Cause

[The movement limit](bug-copies-disagree-at-bound.md) holds the served weights for 24 entries. The averaging rate declines with the step count meanwhile, and no later entry makes up for the movement that was withheld.
A snapshot then restarts training from the served weights.

The limit stays, since it keeps the brief's fourth promise. Untried: entries could carry the withheld rate, and later ones apply it within the limit. That needs steps, which a converged log or a spent privacy budget does not give.
