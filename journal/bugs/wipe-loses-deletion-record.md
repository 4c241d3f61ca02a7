# A wipe loses a deletion that no neighbour has heard of

- State: fixed
- Rank: 3
- Scripts: `wipe_loses_deletion_record`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_restored_deletions.py::test_deletion_that_no_neighbour_has_heard_of_outlasts_the_disk`, `tests/sync/log/test_restored_deletions.py::test_wipe_starts_no_retraining_and_hides_no_later_deletion`, `tests/storage/test_lifetime_withdrawals.py`

## How it showed

A cut-off holder with 95% of the labels deleted them all, and lost its data directory before the heal. The log never retrained: a neighbour still scored 98 on what only those labels had taught. It now scores 30.

## Cause

The deletion record was only in the checkpoint, and a wiped store counted its withdrawals from 0.

## Fix

`identity.key.state` has a copy of each log's tracker, which replaces a missing one or one from before a deletion. `identity.key.corrections` has the store's counts of withdrawals, and a wiped or restored
store continues them. So the start also finds a deletion that no round had seen, and a restore [repeats none](restore-repeats-deletion-in-log.md), whatever the holder's size.

## Cost

Up to 1,500 bytes in `identity.key.state`, which hold the trackers of the latest 7 to 18 logs. A wiped holder in the ledger's pool can still lose its part of the survey, since it first trains on a new log.
Such a holder has under a fifth of the labels.
