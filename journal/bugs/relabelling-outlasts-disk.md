# A relabelling succeeds before its erasure if the disk fails in between

- State: closed: it is a limit, which docs/reference/api.md states.
- Rank: 3
- Promises: P74, P87
- Scripts: none
- Found by: a model that reviewed the changed promises
- Tests: `tests/runtime/test_erasure.py::test_relabelling_gets_202_until_its_erasure_succeeds`

## How it showed

With a failing erasure, the relabelling reported success and a warning. Release 0.3.0 reported an error, although the label had changed.

## Cause

The old label can be overwritten only after the new one is durable. From then on, both the erasure and a rollback need a write.

## Fix

The answer is now 202, so 200 always means that the old label is erased. Neither earlier answer could keep both promises: an error claims that nothing has changed (P74), and a success that the old label is
erased (P87). A reader of the database no longer causes this (journal/bugs/erasure-failures.md).

## Alternatives

Giving no answer until the disk recovers would break neither. It would hide the fault from the client, and the command
would keep a stopped node's directory locked for as long.
