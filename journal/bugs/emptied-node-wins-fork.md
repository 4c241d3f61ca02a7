# A node that has deleted all its samples wins a fork

- State: fixed
- Rank: 1
- Promises: P60, P63
- Scripts: `emptied_node_wins_fork`, `retention_loses_fork`
- Found by: an independent model that tested the mesh
- Tests: `tests/sync/log/test_branch_evidence.py::test_node_that_has_deleted_all_its_samples_loses_against_a_trained_log`, `tests/sync/log/test_branch_evidence.py::test_branch_that_keeps_a_fifth_of_its_labels_outranks_a_smaller_one`

**Cause.** Branches were ordered by evidence that never falls.

**Fix.** A branch with under half of its labels left is ordered by the remainder. Within a term the later entry wins, so followers
accept the fall. The first version scaled the evidence's root by the remaining fraction, and a fleet with 1,000 of 5,000 labels
lost to 600.
