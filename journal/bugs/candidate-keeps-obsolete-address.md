# A bus asks a candidate only at the address to which it last followed it

- State: fixed
- Rank: 2
- Promises: P125, P126
- Scripts: `candidate_keeps_obsolete_address`
- Found by: an independent model that tested the mesh
- Tests: `tests/mesh/test_liveness.py::test_candidate_that_has_moved_is_found_again_at_either_address`

## How it showed

A candidate moved, the link failed, and the candidate returned to its inventory address. The bus did not link to it again.

## Cause

Link requests went to the followed address. Only active links probed their configured one.

## Fix

A request goes to both addresses if they differ.

## Cost

Such a candidate takes two of a round's requests.
