# A reinstalled node never answers while a rollout to a worse encoder is open

- State: fixed for published changes and for built-in encoders; open if the change was not published and the replaced encoder has a custom factory or a weights file
- Rank: 2
- Scripts: `reinstalled_node_never_answers_in_rollout`
- Found by: an independent model that tested the known bugs
- Tests: `tests/control/test_replaced_revisions.py`, `tests/node/test_reinstalled_node.py`, `tests/control/test_publish.py::test_reinstalled_node_gets_the_weights_file_of_a_replaced_encoder`
- Expected to fail: `tests/node/test_reinstalled_node.py::test_reinstalled_node_answers_during_an_unpublished_rollout_to_a_worse_encoder[True]`

## How it showed

Without the `fleet.earlier-*.toml` files, a node with 400 labels and a live link answered 503 for all of 70 rounds.

## Cause

It could build only the encoder that its neighbours rejected. The manifest did not have the replaced definition.

## Fix

The manifest carries the last four replaced stable revisions, in an optional field, and their weights files spread with the present ones. A node treats them, and the stable one beside a canary,
like its earlier files. It reloads if it lacked one, and then fetches the weights that its neighbours serve.

Without a manifest, a node whose neighbours reject the new encoder fetches the retained one's definition from a holder (`node/peer_definitions.py`).

## Cost

A manifest is larger by those revisions, and each node keeps their files. A holder of release 0.5.0 answers no search for a definition.

## What stays open

Nobody has signed a holder's definition, so a node accepts only a built-in factory with at most 2^24 parameters. Anything else would let one stolen node key import code or read files on other nodes.
A deadline would make the node serve the rejected encoder (wiped-node-in-rollout.md). Installing all of `nodes/ID/`, or publishing changes, avoids the wait.

Two further options were rejected without a build. A holder's `arguments` for a factory that the node already has would still reach user code unsigned.
A built-in encoder that trains alone would answer, but may score far below the custom one that the node had served.
