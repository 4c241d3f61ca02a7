# A fork's loser answers with `encoders_in_sync` false long after the heal

- State: not a bug: the flag says that part of the answer comes from a lost branch.
- Rank: 3
- Found by: an independent model that reviewed the changed tests
- Tests: `tests/node/test_external_record.py::test_fork_loser_follows_the_winning_log_after_the_heal`, `tests/node/test_slot_origins.py::test_fork_loser_answers_in_sync_as_soon_as_its_branch_has_no_weight`

## How it showed

A test of release 0.4.0 required the flag 18 rounds after a heal, and was changed to read the encoder's status. In that pair, the flag is still false after 108 rounds.

## Cause

The flag is true only for `shared` alone. A lost branch stays in the mixture while it lowers the error, here by 4 to 7%.

## Decision

The flag could mean only that the node follows its logs. An independent model objected: it would then be true while the whole answer comes from a lost branch, which is
[an earlier bug](sync-flag-ignores-earlier-models.md). A time limit on the branch would [discard a better model](fork-loser-discards-better-model.md).
So both stay. The alerts use each encoder's `is_in_sync`, which shows the heal.

Two promises of 0.5.0 imply this together: the flag is true only for `shared` alone, and a loser keeps its branch until the winner is clearly better. A time limit would break one of them.
The other ways in which that slot leaves are not new: the manual of 48160976 has the 10 rounds without weight, the third model and the quarter of the norm in the same words.
