# A further change in an open rollout drops the better model

- State: fixed
- Rank: 1
- Scripts: none
- Found by: an independent model that tested the operator's tools, as a lead from a random run
- Tests: `tests/node/test_intermediate_models.py::test_further_change_keeps_the_better_intermediate_model`, `tests/node/test_intermediate_models.py::test_intermediate_model_with_less_weight_stays_beside_the_replaced_one`

## How it showed

A node retained a bad encoder A, and served B in an open rollout. A change to C took its score from about 90 to 8. In the test, the accuracy fell from 84 to that of A at the restart, and the rollout then compared C only with A.

## Cause

A change froze the current model only if no rollout was open. Otherwise the replaced model took back all of the weight.

## Fix

A current model that has weight and is not withdrawn is frozen too (`node/intermediate_models.py`). The rollout continues against the model with more than half of the weight.
The other one keeps a slot and its log, and counts like a lost branch. A withdrawn slot leaves, and the other one then becomes the replaced model, so a return to A still resumes A.

## Cost

The node needs B's factory and weights file until the rollout ends, as it would after a finished rollout. B's slot displaces a snapshot of A.
Of three or more models that had weight in one rollout, two stay. Neighbours that retain different models pool no gains, so such a rollout can need more rows.
