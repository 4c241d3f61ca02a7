# After `upgrade`, undoing an encoder's edit starts an untrained log

- State: fixed
- Rank: 3
- Scripts: `restored_definition_starts_new_log`
- Found by: an independent model that tested upgrades
- Tests: `tests/cli/test_upgrade.py::test_edit_that_restores_a_replaced_definition_resumes_its_log`, `tests/cli/test_upgrade.py::test_replaced_definition_without_its_factory_or_its_scaling_does_not_block_the_conversion`

## How it showed

With a rollout of 0.4.0 open, editing `arguments` back started a third log with a new privacy budget.

## Cause

`upgrade` wrote one inherited log for each encoder.

## Fix

`inherited.earlier_logs` names the logs of the `fleet.earlier-*.toml` files, also when `upgrade` runs on converted files. An earlier file that does not convert stays as it is,
and `--normalization` no longer applies to its other encoders.

## Cost

Release 0.5.0 cannot read a `fleet.toml` with that key.
