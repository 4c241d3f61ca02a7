# One restart on a cut-off side makes its own deletion count against the fleet

- State: fixed
- Rank: 2
- Promises: P60, P63, P64
- Scripts: `restart_in_partition_shares_deletion`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/sync/log/test_departures.py::test_restart_on_a_cut_off_side_does_not_make_its_deletion_count_against_the_fleet`

## Resolution

Each branch applies [deletion records](../deletion-records.md) to its own ledger, and a branch with any evidence outranks one without.

## How it showed

Two cut-off nodes learned from 8,000 wrong rows, one restarted, and the rows were replaced by 100. The partition healed while the
holder of 4,000 labels was down. The fleet followed the pair, and a bystander fell from 90 to 23. A pause of 2.4 rounds has the restart's effect.

## Cause

A deletion counts for both branches unless the labels were learned after the deleting branch last lost a holder. A restart counts
as such a loss, although that holder returns.

## Fix

None. This is a regression from [the fix that counts a deletion for both branches](refilled-node-wins-fork.md). In 0.3.0 the test
passes and the script's fleet keeps its branch, although the bystander still falls from 80 to 48.

That fix stays, since its bug was worse. There, any one node that had deleted a large file beat a fleet whose holders were all up, and any
holder that missed a deletion undid it. This one also needs a second cut-off node, its absence, and the main holder being down.

## Cost

None.

## Attempts that failed

Surveys carried a hash of their holders' ids, and a departure was undone if the same holders returned within 11 rounds. The test then
passed, also with the sequencer restarting and with 6 rounds of downtime, but not with 12.

It traded this failure for another. An ordinary fleet's deletions then also counted as unshared despite restarts, so an entry no longer
outranked all its ancestors. In simulation, a bystander's backup brought 3,000 deleted labels back, where it had not before.
[That is fixed](backup-undoes-deletion.md) only within one term and [for a connected node](cut-off-backup-undoes-deletion.md), so the change was undone.
