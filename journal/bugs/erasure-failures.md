# A failed erasure makes an answer false, is not retried, or holds up a start

- State: fixed
- Rank: 2
- Promises: P22, P28, P74, P80, P87
- Scripts: `refused_relabelling_is_applied`, `deletion_retry_skips_erasure`, `restart_during_deletion_blocks_start`, `unreadable_saved_model_prevents_start`, `stale_erasure_marker_keeps_sketches`
- Found by: independent models that tested storage and security
- Tests: `tests/runtime/test_erasure.py::test_retry_finishes_an_erasure_that_a_reader_prevented`, `tests/runtime/test_erasure.py::test_interrupted_deletion_is_erased_after_the_start`, `tests/runtime/test_erasure.py::test_unreadable_saved_model_is_left_out_and_then_deleted`, `tests/runtime/test_erasure.py::test_deletion_after_a_restore_erases_the_sketches_again`

## How it showed

A relabelling got 507 and was applied. A retried deletion got 404 and erased nothing. A start had no HTTP port for 51 s,
or crashed on an unreadable saved model. After a restore, saved models kept their sketches.

## Cause

Erasure ran once, inside the request or the start, and `models.erased` recorded its progress outside the database.

## Fix

Erasure is a sequence of steps (`runtime/daemon/erasure.py`) that may use the reserve. A request retries it for 30 s,
and the node resumes it in the background at a start and after each commit. The manifest records all progress. A
deletion accepts ids that are already deleted. A saved model with an unreadable sector counts as damaged.

## Cost

A relabelling waits for the database's readers before it changes anything, and is refused after 30 s
(`test_running_node_refuses_a_relabelling_that_a_reader_would_keep_from_erasing`). It waits for a reader that begins later
without a limit (`test_relabelling_waits_for_a_reader_that_began_after_its_check`). A deletion whose erasure is blocked for
30 s gets an error that says that it holds, as P80 allows. For a failing disk, see journal/bugs/relabelling-outlasts-disk.md.
