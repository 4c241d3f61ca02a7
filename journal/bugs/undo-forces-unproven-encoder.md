# Undoing a change during a rollout deletes the good model

- State: fixed
- Rank: 1
- Scripts: `undo_forces_unproven_encoder`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_change_sequences.py::test_rollout_skips_its_comparison_only_for_a_withdrawn_encoder`, `tests/control/test_change_sequences.py::test_copied_files_withdraw_the_same_encoders`, `tests/control/test_change_sequences.py::test_encoder_from_before_the_first_manifest_is_not_withdrawn_by_a_change_to_a_later_one`, `tests/control/test_change_sequences.py::test_random_commands_replace_a_served_encoder_only_if_it_is_withdrawn_or_has_lost`, `tests/node/test_withdrawals.py`

## How it showed

The fleet served A. B was published and was worse, then C, then B again or `rollout abort`. The nodes deleted A and served B: accuracy fell from 99 to 50-68.

## Cause

`_is_rollback` took any return to a definition in `fleet.earlier-*.toml` for a rollback. It tested the last trained definition, and not the served one.

## Fix

A manifest has an `EncoderHistory` for each sensor: the stack of digests that led to the present one, and the restored digest of each withdrawn one.
`node/withdrawals.py` tests the digests of the retained model against it. Without a manifest it replays the node's own history and its earlier files in
the same way, and the node now records a return in those files.

A withdrawn model is replaced without a comparison only by its restored encoder. If the configured one is later, or never served on the node, the model
leaves at once, and the node compares with the one that it trained last or fetches the other holders'. Forcing the configured encoder there would be the same bug.

A manifest knows nothing from before its first encoder. For older encoders the node's own history decides, or a fleet that upgrades during an open rollout would have the bug again.

The script and both variants keep 99 to 100.

## Attempts that failed

Only dropping the withdrawn model fetched nothing: the disk was current, so the node served the worse encoder after 3 rounds. It now counts as outdated.

## Cost

A node that drops a withdrawn model answers 503 until it has caught up or fetched. A rollback takes along any other change of encoder in its manifest.
Without a manifest, a draft that `enroll` kept and no node ran still counts as an earlier definition.
A wiped node compares, instead of forcing, a rollback to an encoder from before the first manifest with histories.
