# A report passes although part of the run was not observed

- State: fixed
- Rank: 2
- Promises: P163, P166
- Scripts: `unfinished_shard_passes`, `shards_of_two_runs_merge`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/report/test_absent_nodes.py::test_shard_that_stopped_early_fails_and_one_of_another_run_is_refused`, `tests/report/test_absent_nodes.py::test_datagrams_that_were_not_counted_fail_the_run`

## How it showed

A run passed although one of two shards died in round 4 of 20. Shards of two runs merged. Datagrams that overflowed the
emulator's sockets escaped the budget check with a note.

## Cause

Any shard's last round counted for all, and nothing in a manifest identified the run.

## Fix

A manifest has the run's epoch, and says whether its shard is still running. An unfinished shard or an overflow fails
the run.

## Cost

None.

## Attempts that failed

None.
