# Partial beam labels, file layouts and the typed model artifact

These three changes are not built. Nothing below is measured.

## Partial beam labels

`BeamTask.convert_labels` erases a row that has one NaN, and the classification task does so for a row of probabilities.
Storing such rows is not enough, because one NaN spreads through every row maximum and sum. These need the measured entries only:
the unit checks, `choose_exponent`, `compute_targets`, `compute_metrics`, the rotation search and `BeamStalk`.
The blockage task skips its drift correction if any label is NaN.

`heads.complete_targets` already fits each output on its known rows. That suits beams that are missing at random. A radio that reports
its strongest beams gives each column only high values, so this fit is expected to overrate the unmeasured beams. The options to compare
on real drives, for the strongest beams and for beams that the model chose, are that fit, a target of 0, and a fall-off from the nearest
measured beam. The target is a score within 3 points of full sweeps with 8 of 64 beams.

With `power_unit = "db"`, a row with a maximum of 1 and no negative value is read as linear, so that exported labels can be ingested again.
Exports must state their unit, or use the declared one, before that exception can go.

## File layouts

A row is no longer skipped for its first cell alone. Ragged CSV rows still pass where `_check_long_rows` finds no shift, MATLAB shapes are
still squeezed before they are matched with `input_shape`, and the readers have not moved to a package `ingest`.

## The typed model artifact

A frozen `ModelArtifact` is to replace `ModelState.private`, after the ensemble's members have left that dictionary. The change touches about
100 files. One pair of functions maps these fields to the stored keys:

| field | stored key |
| --- | --- |
| `heads`, `fusion`, `input_states` | `TASK`, `fusion`, `input/SENSOR` |
| `kernels`, `tunings`, `codes` | `kernel/TASK/SOURCE/FIELD`, `tuning/TASK/SOURCE`, `code/TASK/SENSOR/FIELD` |
| `subsets`, `sensor_priorities` | `subset/TASK/FIELD/SENSORS`, `untrained/TASK/SENSOR` and `fallback/TASK/SENSOR` |
| `stepped_weights`, `stepped_references` | `stepped/SENSOR`, `stepped/SENSOR/reference` |
| `progress`, `arrivals`, `withdrawals` | `heads/progress`, `drift/arrivals`, `rows/withdrawals` |
| `row_markers`, `moved_rows` | `rows/keys`, `rows/keys/moved` |
