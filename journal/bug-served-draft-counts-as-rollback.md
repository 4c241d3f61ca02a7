# Once one holder serves a draft, the others take that for a rollback

- State: open
- Rank: 2
- Scripts: none
- Found by: reading the code
- Tests: `tests/node/test_served_draft.py::test_draft_that_one_holder_has_promoted_is_still_compared_on_the_others`

## How it showed

In the simulator, a fleet without a manifest changed to an encoder that had been enrolled earlier and never served. One holder promoted it. Another then served it too, although its comparison showed a loss of 50 points.

## Cause

A node that never served the encoder of an [earlier file](bug-enrolled-draft-counts-as-rollback.md) follows a holder that attests it. The attestation does not say whether that holder has rolled back or has been promoted.

## Possible fix

Attest a rollback separately. A manifest names the withdrawn encoders, so `publish` avoids the bug.
