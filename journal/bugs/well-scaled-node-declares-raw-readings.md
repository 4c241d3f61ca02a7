# `upgrade` turns normalisation off because one node needed none

- State: fixed
- Rank: 2
- Scripts: `well_scaled_node_declares_raw_readings`
- Found by: an independent model that tested the fixes of upgrades
- Tests: `tests/cli/test_upgrade.py::test_readings_that_needed_no_change_declare_no_scaling_for_other_nodes`

## How it showed

For an encoder that pools its readings, `upgrade` wrote `normalization = "none"`. A new node with readings in millimetres scored 40 to 47, against 100. No release had this bug.

## Cause

The trained node's readings had unit range, so any scaling suited it. The conversion took that for a known scaling of the fleet.

## Fix

`upgrade` refuses and asks for `--normalization`, unless the module takes a logarithm of its readings. The node itself still starts from the earlier file.

## Cost

Such a fleet needs the option.
