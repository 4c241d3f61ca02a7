# Setting `power_unit` makes pinned and saved models unusable

- State: fixed
- Rank: 2
- Promises: P145, P147, P152
- Scripts: `power_unit_step_disables_pin`
- Found by: an independent model that tested upgrades and changes
- Tests: `tests/node/test_stored_heads.py::test_pin_outlasts_another_power_unit`

**How it showed.** After that upgrade step, a pinned node answered 503, and no saved model could be pinned.

**Cause.** Any change of a task's arguments counted as a redefinition.

**Fix.** `power_unit` no longer counts, nor does naming the default `factory`. Other arguments still do, as P146 states.
