# Encoders that trained on wrong labels keep them after a relabelling

- State: fixed
- Rank: 1
- Promises: P88, P109
- Scripts: `private_copy_keeps_corrected_labels`
- Found by: an earlier acceptance case
- Tests: `tests/node/test_corrected_labels.py::test_local_encoder_is_as_good_after_a_relabelling_as_without_the_mistake`, `tests/node/test_corrected_labels.py::test_stepped_weights_start_anew_after_a_relabelling_of_a_stopped_node`, `tests/sync/log/test_withdrawals.py::test_withdrawn_labels_stop_counting_as_learned_until_steps_have_followed`

## How it showed

100 rounds after a relabelling, a node scored 40, and its twin without the mistake 70.

## Cause

- `local` trained on from weights that had memorised the wrong labels.
- One step of the log, however noisy, made all its evidence valid again, so the node could return to `shared`.
- The stepped weights did not start anew if the labels were corrected while the node was stopped.

## Fix

Once a fifth of the rows has been withdrawn, new `local` encoders train from the initial weights beside the old ones,
and then replace them. A step restores at most 3% of a log's validity. The model stores the count of withdrawn samples.

## Cost

`local` takes twice the CPU for 20 updates, plus one for every 16 rows, at [up to 16 in a round](wrong-ingest-removes-held-out-rows.md). A restart begins those again.
The script waits by the clock, so it fails on an overloaded machine: with 4 to 22 commits in 50 rounds the node scored 40 to 43.
With rounds of 1.6 s and 49 commits it scored 64, against 66 and 72. Other failures had [a further cause](earlier-models-keep-wrong-labels.md).
