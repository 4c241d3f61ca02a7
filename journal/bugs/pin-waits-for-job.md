# A pin or an unpin waits for a late job

- State: fixed
- Rank: 2
- Scripts: none
- Found by: [the release's audits](../release-0.5.0.md#audits)
- Tests: `tests/runtime/test_slow_refit.py::test_pin_is_answered_during_a_long_refit`, `tests/node/test_pin_during_job.py::test_pin_and_unpin_are_committed_during_a_late_job`, `tests/node/test_pin_during_job.py::test_job_that_ends_during_the_commit_of_a_pin_is_committed_after_it`, `tests/node/test_pin_during_job.py::test_pinned_node_is_unpinned_during_its_first_job`

## How it showed

After a restart [on overloaded cores](busy-node-is-late.md), a pin got no answer within 40 s, while the stored model answered predictions.

## Cause

Only a job's commit stored a pin, and a job has no deadline.

## Fix

Once a job has taken two rounds, a pin or an unpin gets a commit that changes only the selection and the pinned model. It suspends the job's phase, as the commit of a stored model does.
That commit does not count as a refit after a deletion.

These still wait for the job:

- A node that serves no model, or whose last commit failed.
- An unpin during the first job, if the stored model may not serve, as after a restore or a change of the encoders.

The answer also still waits for up to 20 s of compilation. The time on overloaded cores was not measured again.

## Cost

Each such commit uses a round's number, so `round_lead` can be positive until the job after the late one commits. A first job that ends in the round of such a commit may be repeated.
A node keeps its stored records in memory until its first job's commit.
