# Without a manifest, a rollback does not pass a node of release 0.5.0

- State: fixed; a node of 0.5.0 no longer links to a current one, which ends the case that was open
- Rank: 2
- Scripts: `rollback_misses_later_node --variant old_relay`
- Found by: an independent model that tested the selection of models
- Tests: none

## How it showed

Three real nodes formed a line, and the middle one ran 0.5.0. One end had been installed with the later encoder. After the earlier definition was restored, that end still served the withdrawn encoder 60 rounds later, in an open rollout.
With a current node in the middle, it had followed after 10 rounds.

## Cause

A node that has never served the restored encoder needs a [rollback attestation](served-draft-counts-as-rollback.md), which 0.5.0 neither makes nor relays.

## Why it is open

A report of 0.5.0 does not tell a rollback from a promoted draft. Taking it for a rollback would delete a better model for good. The open comparison deletes nothing, and `models promote` ends it.

Release 0.5.0 does relay pooled gains with unknown keys, which could carry the attestation. That was rejected without a build: a gain has no age, and echoes between neighbours after its origin has stopped, so it could confirm a later draft.
