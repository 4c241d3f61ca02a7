# The typed model artifact

This change is not built, and nothing below is measured.

A frozen `ModelArtifact` is to replace `ModelState.private`, which the mixture's members have already left. The change touches about
100 files. One pair of functions maps these fields to the stored keys:

| field | stored key |
| --- | --- |
| `heads`, `fusion`, `input_states` | `TASK`, `fusion`, `input/SENSOR` |
| `kernels`, `tunings`, `codes` | `kernel/TASK/SOURCE/FIELD`, `tuning/TASK/SOURCE`, `code/TASK/SENSOR/FIELD` |
| `subsets`, `sensor_priorities` | `subset/TASK/FIELD/SENSORS`, `untrained/TASK/SENSOR` and `fallback/TASK/SENSOR` |
| `stepped_weights`, `stepped_references` | `stepped/SENSOR`, `stepped/SENSOR/reference` |
| `progress`, `arrivals`, `withdrawals` | `heads/progress`, `drift/arrivals`, `rows/withdrawals` |
| `row_markers`, `moved_rows` | `rows/keys`, `rows/keys/moved` |
