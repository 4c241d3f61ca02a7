# The status names the earlier manifest while the rejected one still runs

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the clients (load seed 83103, one status)
- Tests: `tests/control/test_revert_status.py`

## How it showed

During the revert of a trial, a status had the earlier `applied_version` with the rejected manifest's `encoder_digests`.

## Cause

The agent took the version from the stored state, which changes before the driver stops.

## Fix

The status stays `trial`, with that version, until the next driver reports `rejected`.

## Cost

None: `rejected` appears at the end of the reload instead of its start.
