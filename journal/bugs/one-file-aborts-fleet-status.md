# One unreadable token or certificate aborts status --fleet

- State: fixed
- Rank: 3
- Promises: P159
- Scripts: none
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cli/test_credentials.py::test_one_missing_token_does_not_abort_the_fleet_status`

## How it showed

The command exited with 2, and showed no node.

## Cause

The error of one node's file was not caught.

## Fix

It becomes that node's reason for having no answer.

## Cost

None.

## Attempts that failed

None.
