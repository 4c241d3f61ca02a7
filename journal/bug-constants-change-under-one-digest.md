# An upgrade of PyTorch changes frozen weights under the same digest

- State: fixed for stored models; open for a new node under another PyTorch
- Rank: 2
- Scripts: `torch_upgrade_changes_frozen_weights`
- Found by: an independent model that tested other software's effects
- Tests: `tests/model/test_constants.py::test_stored_model_is_refused_if_its_constants_are_drawn_differently`; expected to fail: `tests/model/test_constants.py::test_new_node_with_other_constants_shares_no_log`

## How it showed

A frozen projection from `nn.init.trunc_normal_` had other values under PyTorch 2.13 than under 2.11. A pinned model fell from 100 to between 30 and 49, with status 200.

## Cause

Constants were neither stored nor hashed.

## Fix

Each stored `ModelDefinition` has a fingerprint of its encoders' constants (`model/constants.py`): three sums, which tolerate another CPU's rounding. A difference prevents the start,
and refuses a saved or frozen model. The digests are unchanged. A node that trained under PyTorch 2.10 now exits with that message under 2.13.

## Cost

The node needs its earlier PyTorch, or a new encoder. A model that 0.5.0 stored has no fingerprint until the next commit. Tensors that are renamed at the same time are not compared.
Nodes do not compare fingerprints with each other, so a new or wiped node under another PyTorch still joins the log with other constants.
