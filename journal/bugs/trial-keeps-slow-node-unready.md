# The trial of `local` keeps a slow new node from becoming ready

- State: fixed; no release had it
- Rank: 2
- Scripts: `slow_empty_node_never_ready`
- Found by: a run of the earlier rounds' reproductions
- Tests: `tests/node/test_unexplained_site.py::test_trial_waits_for_a_job_that_has_not_exceeded_its_round`

## How it showed

A joining node whose encoder takes 3.5 rounds for one pass made 2 commits in 60 rounds, and never answered.

## Cause

A late job still took one update of [the trial](wipe-discards-local.md), whose steps have no real deadline. Each commit was then too far behind the log.

## Fix

A job that has already taken a whole round takes none. The script's node is ready after 12 s, as with release 0.5.0.

## Cost

A node whose jobs all exceed a round runs no trial, and waits for its idle `local`.
