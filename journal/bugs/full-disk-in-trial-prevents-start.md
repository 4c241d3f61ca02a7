# After the disk fills during a trial, every start fails

- State: fixed
- Rank: 2
- Scripts: `full_disk_in_trial_prevents_start`
- Found by: an independent model that tested the operator's commands
- Tests: `tests/control/test_node_keys.py::test_full_disk_in_a_trial_prevents_no_start`

## How it showed

Five of five starts exited with ENOSPC.

## Cause

`count_process_start` and `revert_trial` wrote `state.json` outside any handler.

## Fix

A start that cannot be recorded does not count, and a revert that cannot be stored applies in memory. The script's node answers after its restart.

## Cost

While the disk is full, failed starts do not count toward a trial's revert, and a restart repeats a trial that was reverted only in memory.
