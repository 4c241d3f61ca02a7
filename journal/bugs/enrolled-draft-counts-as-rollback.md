# Without a manifest, a change to an enrolled draft counts as a rollback

- State: fixed
- Rank: 2
- Scripts: none
- Found by: reading the code
- Tests: `tests/control/test_change_sequences.py::test_draft_that_no_node_has_run_is_compared_without_a_manifest`, `tests/control/test_change_sequences.py::test_copied_files_withdraw_the_same_encoders`, `tests/node/test_replaced_logs.py::test_node_that_never_served_an_earlier_definition_returns_to_it_only_with_other_holders`

## How it showed

An encoder was enrolled and never installed, and another one served. A change to the first replaced the served model without a comparison.

## Cause

`enroll` keeps each replaced definition. The files do not distinguish one that no node ran from one that only this node has missed, to which it must roll back.

## Fix

The files withdraw an encoder only in favour of one that the node has served. It records those in `identity.key.served`, which survives a wipe. Any other node compares,
until a holder [attests the rollback](served-draft-counts-as-rollback.md). After a real rollback the holders that had served it do so, and for a draft none does.

A rollback that only the files showed also left the withdrawn encoder in the node's history, so that a change back to it skipped its comparison too. It is now removed.

## Cost

A node that was added after the restored encoder's time switches later than the others. It keeps comparing if it reaches no holder that has served that encoder.
A manifest has no such limit.
