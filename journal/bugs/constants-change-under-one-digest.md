# An upgrade of PyTorch changes frozen weights under the same digest

- State: fixed; a node of 0.5.0 no longer links to a current one, which ends the case that was open
- Rank: 2
- Scripts: `torch_upgrade_changes_frozen_weights`
- Found by: an independent model that tested other software's effects
- Tests: `tests/model/test_constants.py::test_stored_model_is_refused_if_its_constants_are_drawn_differently`, `tests/node/test_fleet_constants.py::test_wiped_node_with_other_constants_stops_before_it_serves`, `tests/node/test_fleet_constants.py::test_established_holders_with_other_constants_keep_running_and_are_not_in_sync`, `tests/node/test_fleet_constants.py::test_holders_that_start_together_with_other_constants_stop_training_one_log`

## How it showed

A frozen projection from `nn.init.trunc_normal_` had other values under PyTorch 2.13 than under 2.11. A pinned model fell from 100 to between 30 and 49, with status 200.

## Cause

Constants were neither stored nor hashed.

## Fix

Each stored `ModelDefinition` has a fingerprint of its encoders' constants (`model/constants.py`): three sums, which tolerate another CPU's rounding. A difference prevents the start,
and refuses a saved or frozen model. The digests are unchanged. A node that trained under PyTorch 2.10 now exits with that message under 2.13.

A new or wiped node has no stored model. So each holder whose encoder is verified or outdated appends its fingerprint to the readiness report, and relays pass on the latest.
A node that is still catching up, or provisional, exits when it hears another one, [unless its disk has served](other-constants-stop-serving-nodes.md). If both holders are established, neither is known to be right, so they log an error and are not in sync.
A holder that has heard other constants in the last 8 rounds gives its log no update and no vote. Such holders had kept training one log.
A disk that has never served is not checked at the start, so the node starts once it has the fleet's PyTorch.

Two designs were not taken. A digest that includes the constants would rename the logs of 0.5.0. A fingerprint from `enroll` would describe the operator's PyTorch, which need not be the nodes'.

## Cost

The node needs its earlier PyTorch, or a new encoder. A model that 0.5.0 stored has no fingerprint until the next commit. Tensors that are renamed at the same time are not compared.
The report grows by about 40 bytes for each custom encoder with constants. Nodes of 0.5.0 ignore the field and do not pass it on, so only upgraded paths compare. The baseline `encoder.sync=gossip` has no report.
One established holder that differs can stop the training of its whole log until the operator acts. A holder with wrong constants also stops correct nodes that join near it.
A node that has served alone with other constants needs a wipe after its PyTorch is changed.

## Limit

A holder of 0.5.0 says nothing about its constants, so a wiped node beside it can only serve unchecked, or not at all. It serves, since a refusal would hit every correct node in a partly upgraded fleet.
