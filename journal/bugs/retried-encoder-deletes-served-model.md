# Publishing a replaced canary's encoder deletes the served model

- State: fixed
- Rank: 1
- Scripts: `retried_encoder_deletes_served_model`
- Found by: an independent model that tested the fixes to manifests
- Tests: `tests/control/test_change_sequences.py::test_rollout_skips_its_comparison_only_for_a_withdrawn_encoder`, `tests/control/test_change_sequences.py::test_replaced_canary_is_no_earlier_encoder_of_a_node_outside_its_group`, `tests/control/test_change_sequences.py::test_random_commands_replace_a_served_encoder_only_if_it_is_withdrawn_or_has_lost`

## How it showed

Canary B was replaced by C, which was promoted. Publishing B then took a node that had never had it from 99 to 60-66. The same followed if release 0.5.0 had published A to B, and the upgraded fleet went to A, C and B. No release had this bug.

## Cause

A canary's history continued that of the canary which it replaced, so B counted as an earlier encoder of the whole fleet. After an upgrade the history starts at B, and records the return to A as a change.

## Fix

A canary's history continues the stable one. A replaced canary is neither in it nor withdrawn, so each node's own history decides about it. A node also ignores a rollback to the manifest's first encoder if its own files show that another one of that history preceded it. The script keeps 99.7, and its variant 98.

The model test found that the manifest's replaced definitions counted as the oldest of those files, so that a wiped node ignored a rollback again. `published_fleet_count` now separates them.

## Cost

A node without earlier files from before the upgrade cannot see the true order, and takes the change to B for a rollback. After such a return, a wiped node compares a rollback to B instead of forcing it.
