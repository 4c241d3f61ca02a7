# A node writes an earlier definition that stops its later starts

- State: fixed
- Rank: 2
- Promises: P138
- Scripts: `node_writes_invalid_earlier_fleet`
- Found by: an independent model that tested upgrades and changes
- Tests: `tests/runtime/test_replaced_definition.py::test_sensor_that_has_become_a_task_is_left_out`

**How it showed.** A sensor became a task of the same name while another encoder changed. The second start exited with status 2.

**Cause.** The file combined the earlier encoders with the new tasks, and a fleet may not use one name for both.

**Fix.** The file omits such a sensor, which the node no longer has.
