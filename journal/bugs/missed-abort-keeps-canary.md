# A node that misses an abort keeps serving the aborted encoder

- State: fixed
- Rank: 2
- Scripts: `missed_abort_keeps_canary`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_change_sequences.py::test_rollout_skips_its_comparison_only_for_a_withdrawn_encoder`, `tests/node/test_withdrawals.py`, `tests/control/test_commands.py::test_encoder_of_each_aborted_canary_is_refused`

## How it showed

The node was down for the abort and the next change, and retained the canary's encoder while that scored better.

## Cause

Nodes never read `aborted_digests`.

## Fix

The manifest's histories withdraw it ([the undone rollout](undo-forces-unproven-encoder.md)). The node drops that model, and fetches the one that the other holders retain. `aborted_digests` also keeps earlier aborts.

## Cost

Such a node answers 503 until it has fetched or trained the retained model. The manifest keeps one digest for each withdrawn encoder.

## The script can fail without the bug

It takes an accuracy above 90 for the aborted encoder, and once measured 93.7 with `shared` and `retained` serving. Another model ran its fleet without any canary, and published only encoders with one hidden unit.
Alone they scored 54 to 67, and a mixture of two scored 91.7. In three runs of the script that read the checkpoint, no slot had the aborted digest, since a superseded model ends all slots.
