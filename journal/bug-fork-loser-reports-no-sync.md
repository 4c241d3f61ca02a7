# A fork's loser answers with `encoders_in_sync` false long after the heal

- State: open: A node that keeps a lost branch in its mixture answers with `encoders_in_sync` false indefinitely, although it follows the log; each encoder's `is_in_sync` shows the heal.
- Rank: 3
- Found by: an independent model that reviewed the changed tests
- Tests: `tests/node/test_external_record.py::test_fork_loser_answers_in_sync_after_the_heal`

## How it showed

A test of release 0.4.0 required the flag 18 rounds after a heal, and was changed to read the encoder's status. In that pair, the flag is still false after 108 rounds.
A client or an alert that waits for it cannot tell this from a partition.

## Cause

The flag is true only for `shared` alone. A lost branch stays in the mixture while it lowers the error, here by 4 to 7%.
