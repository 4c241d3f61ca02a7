# Two holders report different weights for one entry

- State: fixed
- Rank: 1
- Found by: the fault search, in seeds 700165, 81100, 81119 and 81143
- Tests: `tests/node/test_candidate_inputs.py::test_current_model_without_weight_keeps_the_logs_encoders_and_is_not_run`, `tests/simulator/test_fault_search.py` (seed 700165)

## How it showed

About 3 of 25 fault seeds failed the `replica` invariant at ed362c3f. They passed later, and nobody knew why.

## Cause

No replay was wrong. When the mixture gave the current model no weight, an earlier model became the base of the served one. Its encoders then stood
where the log's belong, although the status called them shared. A trace of the weights' hashes shows that. In seed 700165, a node at entry 18 had exactly the weights of entry 12.
In seed 81119, a node at entry 15 had those of entry 13.

## Fix

Commit 9fccbc9c keeps the current model as the base outside a rollout. To prove that this is the fix, we changed only that condition of `build_mixture` in a copy of ed362c3f.

| seed | `replica` failures at ed362c3f | with that condition |
| --- | --- | --- |
| 700165 | 1 | 0 |
| 81119 | 2 | 0 |
| 81143 | 40 | 0 |

Seed 81100 passes at ed362c3f. It failed at a commit that nobody recorded, so its cause is inferred.

## Attempts that failed

We first suspected the replay of restore points and erased weights, which were new at that commit.
