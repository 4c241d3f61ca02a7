# A retained model never regains a sensor that the node had lost meanwhile

- State: fixed
- Rank: 2
- Promises: P63, P142
- Scripts: `undone_input_shape_loses_sensor`
- Found by: an independent model that tested upgrades and changes
- Tests: `tests/node/test_undone_changes.py::test_retained_model_regains_a_sensor_that_the_node_had_lost`

**How it showed.** After a wrong `input_shape` was undone, a node with two sensors served one of them, at 15 in place of 55.
A sensor that was removed and restored during a rollout had the same effect.

**Cause.** Only the usable sensors' encoders were retained, and the definition of the latest heads replaced that of the frozen model.

**Fix.** The frozen record keeps all sensors and their fusion parameters. A start refits the heads for those that are usable.
