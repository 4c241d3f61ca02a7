# Once one holder serves a draft, the others take that for a rollback

- State: fixed, except for a new holder that has served the draft without peers
- Rank: 2
- Scripts: none
- Found by: reading the code
- Tests: `tests/node/test_served_draft.py`; expected to fail: `tests/node/test_served_draft.py::test_draft_that_a_new_holder_has_served_without_peers_is_still_compared_on_the_others`

## How it showed

In the simulator, a fleet without a manifest changed to an encoder that had been enrolled earlier and never served. One holder promoted it. Another then served it too, although its comparison showed a loss of 50 points.

## Cause

A node that never served the encoder of an [earlier file](enrolled-draft-counts-as-rollback.md) followed a holder that attests it. The attestation did not say whether that holder has rolled back or has been promoted.

## Fix

A node in a rollout announces the log that it retains. A verified holder answers with a *rollback* attestation for that log, unless its own encoder has replaced that one by a rollout.
It knows that from `identity.key.served` and from its history, so nothing new is stored. A new or wiped holder adds the encoder that it has fetched to its history when its rollout ends. The node withdraws its encoder only on that attestation.

## Cost

A report has about 14 more bytes for each sensor during a rollback. Release 0.5.0 neither makes nor relays the attestation, so a node that reaches the other holders only
through that release keeps comparing.

## Limit

A new holder that has verified the draft's log without any peer, and is linked later, has no record of the other encoder. It cannot be told from one that never left the restored encoder, so the others follow it.
Requiring that the holder has left and restored its encoder would end that, but a node that alone was installed with the withdrawn one would then keep it.
A manifest names the withdrawn encoders, and has neither this limit nor the cost.
