# The outside reproductions on 0.6.0

Nobody had run the reproductions of earlier bugs since 139a2c3a. Each starts real processes, and passes once its bug is fixed.
They ran on four cores of a busy AMD EPYC, two to six at a time. Every run is listed.

| commit | scripts | pass as they are |
| --- | --- | --- |
| dfbaea23 | 331: all but `overload`, eight of `pilot`, and the two that install another PyTorch | 303 |
| dfbaea23's failures, after the fixes of sample keys and rotations | 15, and 13 twins | 14, and all twins |
| 7ac676e9, with the value log | 104: `samples`, `storage`, `upgrades`, `streams` and seven others | 98 |
| 7b1c28f7, with the changed heals | 19: `log`, 12 of `mesh` and one other. We stopped the run when CI took the cores. | 17 |
| 0b81c5ea | `outside`, `healthy_node_quarantines_itself` and `unmeasured_beam_discards_reading` | All 10 |
| 0b81c5ea | The three that depend on timing, `two_outliers_rotate_all_labels`, and two that had timed out on shared cores: `clock_rate_drift_delays_restart` and `idle_node_exceeds_write_target` | All 6 |

## Regressions

| scripts | cause | state |
| --- | --- | --- |
| `export_exceeds_size_limit`, `earlier_promotion_forces_later_rollout`, `missing_node_directory_undoes_changes`, `removed_setting_stays_in_force`, `adapter_exception_crashes_node` | An overwritten file was refused. | [Fixed](sample-keys.md#an-overwritten-path); they pass unchanged. |
| `added_npy_file_changes_source` | A further `.npy` file changed the source. | The same |
| `two_outliers_rotate_all_labels` | 24 labels did not show an undeclared rotation. | [Fixed](site-changes.md#one-switch-for-the-whole-site); it passes unchanged. |
| `unsynced_watermark_hides_lost_samples`, with its bit flipped in the last addition of the value log | A power cut and that damage lost 20 acknowledged samples without an error. 139a2c3a stops. | [Fixed](node-writes.md#the-watermark); the node stops. |

## Twins

A twin is the script with the one change that the table names. All pass.

| script | why it fails as it is | change |
| --- | --- | --- |
| `turn_not_corrected_on_recorded_drives` | 13 drives give 56 points without a declaration. | `site antenna-moved`: 94 points |
| `restart_discards_antenna_correction`, `retained_model_ignores_rotation_report` | Neighbours no longer report a rotation. | The same, and two labels in place of one, as in 0.5.0 |
| `overwritten_recording_loses_first_rows` | It stored 140 of 180 rows. Since 3f514b7d it is [refused](bugs/new-recording-repeats-earlier-file.md), and passes unchanged. | `--source=second --equal-rows=store` |
| `growing_log_step_loses_rows` | The changelog's earlier step left out 100 rows. Since 3f514b7d that step is [refused](bugs/growing-log-step-loses-rows.md). | `--skip-rows=300 --equal-rows=store` |
| `equal_rows_of_two_files_are_merged` | Refused with the remedy, as in 0.5.0 | `--equal-rows=store` |
| `moved_directory_breaks_pin`, `pin_fails_after_rollout_cleanup`, `in_place_encoder_corrupts_fp32_answers` | Their encoders need a declaration, as in 0.5.0. | That declaration |
| `failed_pin_applies_after_kill`, `refused_deletion_applied_after_restart` | They inject their fault into the supervisor. | `SHEAFMESH_SINGLE_PROCESS=1` |
| `restore_renews_privacy_budget` | Its node has 40 positions, and now needs 64 to send an update. | 70 positions |
| `container_ignores_early_sigterm` | It waits for PyTorch in process 1, which now only forks the node. | It waits for the child. |
| `sections_reveal_repeated_readings` | An internal function returns a list. | That list |
| `restored_definition_starts_new_log` | It reads a page of the manual that has moved. | It does not read the page. |
| `unsynced_watermark_hides_lost_samples` | The samples are no longer in the write-ahead log. | It flips the bit in the value log. |

`restored_samples_reverse_drift_correction`, `full_sweeps_rotate_current_partial_sweeps` and `regression_unit_blocks_unit_change` pass unchanged.
Five scripts first failed because their directory lacked the recordings, and one because `faketime` was missing.

## Without a verdict

- `change_discards_blend` presumes a rule that 0.5.0 replaced; [a test](test-review.md) covers its case.
- `hub_leaves_never_catch_up` starts 46 nodes, and needs eight cores.
- The scripts that measure a process's memory or writes ran without `SHEAFMESH_SINGLE_PROCESS=1`, so they saw only the supervisor. `idle_node_exceeds_write_target` reported 0 kB a round, which shows nothing.
- The three scripts that depend on timing ran twice, not five times. Most areas have not run since dfbaea23.

## Privacy

`python -m benchmarks.reading_privacy --seeds 101 102 103` at af5d66dd. A cell has the best attack's mean gain, and the gain of the worst seed and attack. The limit of the mean is 0.1.
With 2, 5 or 20 samples, a node sends no update.

| samples | camera | lidar | radar | position |
| --- | --- | --- | --- | --- |
| 30 | 0.031, 0.048 | 0.026, 0.051 | 0.021, 0.037 | no update |
| 50 | 0.069, 0.084 | 0.063, 0.072 | 0.050, 0.074 | no update |
| 100 | 0.080, 0.082 | 0.047, 0.051 | 0.066, 0.073 | 0.016, 0.050 |
| 200 | 0.051, 0.055 | 0.024, 0.030 | 0.044, 0.048 | 0.023, 0.038 |

The unrolled inversion and the unusual situations of `benchmarks.reading_privacy.review` did not run.
