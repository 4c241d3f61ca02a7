# A model that ended for withdrawn samples answers again after a restart of the node

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested serving, as a lead
- Tests: `tests/runtime/test_slow_refit.py::test_restarted_node_awaits_the_refit_unless_a_model_is_pinned`, `tests/runtime/test_slow_refit.py::test_reload_during_the_first_job_still_awaits_the_refit`, `tests/runtime/test_slow_refit.py::test_only_a_reload_serves_deleted_samples_within_the_stored_round`, `tests/runtime/test_slow_refit.py::test_unpin_after_a_restart_awaits_the_refit`

## How it showed

On real processes with rounds of 0.5 s, a node was killed after a relabelling, before its refit. After its restart, it answered with the replaced label until its first job ended.

## Cause

The stored model serves in place of a first job that takes over 0.6 rounds, and at once if it needs no log. Only the memory of the node's processes had the withdrawal's deadline.

## Fix

The store counts the withdrawals that its model reflects. If that model lacks one, a trainer that starts awaits its first job.
The stored model still serves if it is pinned, and after a failed commit, so that a full or read-only disk costs only writes.

The first fix still served it after a restart within its own round, and after a reload or an unpin during that first job, as a model that read the code found.
Only a reload of a node that serves an unpinned model is now exempt, since only then does the server have the deadline.

## Cost

After a correction just before a stop, or of a stopped or restored node, a slow first job delays the first answer, or an unpin. Within the stored round, that job's commit takes the next number.
