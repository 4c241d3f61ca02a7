# A relabelling succeeds before its erasure if the disk fails in between

- State: given up: If the disk fails for 30 s or the node stops just after a relabelling, the answer is 200 with `erasure_error`, and the old label stays on the disk until the node can erase it.
- Rank: 3
- Promises: P74, P87
- Scripts: none
- Found by: a model that reviewed the changed promises
- Tests: `tests/runtime/test_erasure.py::test_relabelling_whose_erasure_fails_has_changed_nothing`

## How it showed

With a failing erasure, the relabelling reported success and a warning. Release 0.3.0 reported an error, although the label had changed.

## Cause

The old label can be overwritten only after the new one is durable. From then on, both the erasure and a rollback need a write.

## Fix

No answer can keep both promises: an error claims that nothing has changed (P74), and a success that the old label is
erased (P87). A reader of the database no longer causes this (journal/bug-erasure-failures.md).

## Alternatives

Giving no answer until the disk recovers would break neither. It would hide the fault from the client, and the command
would keep a stopped node's directory locked for as long.
