# A reinstalled node never answers while a rollout to a worse encoder is open

- State: fixed for published changes; open if the change was not published, or if the replaced encoder had another weights file
- Rank: 2
- Scripts: `reinstalled_node_never_answers_in_rollout`
- Found by: an independent model that tested the known bugs
- Tests: `tests/control/test_replaced_revisions.py`
- Expected to fail: `tests/node/test_reinstalled_node.py`. Its first test shows 40 rounds without an answer after an unpublished change. Its second shows that the manifest omits an encoder with another weights file.

## How it showed

Without the `fleet.earlier-*.toml` files, a node with 400 labels and a live link answered 503 for all of 70 rounds.

## Cause

It could build only the encoder that its neighbours rejected. The manifest did not have the replaced definition.

## Fix

The manifest carries the last four replaced stable revisions, in an optional field. A node treats them, and the stable one beside a canary, like its earlier files. It reloads if it
lacked one, and then fetches the weights that its neighbours serve. A deadline alone would have made it serve the rejected encoder.

## Cost

A manifest is larger by those revisions. The files are still needed if the change was not published, or if the replaced encoder had another weights file.

`tests/node/test_repeated_trials.py::test_trial_node_that_is_wiped_does_not_serve_the_rejected_encoder` asserts the 503 of an unpublished change, so a fix must replace it.
