# The outside reproductions on 0.6.0

There are 343 reproductions of earlier bugs. Each starts real processes, and exits with 0 once its bug is fixed, with 1 while it shows, and with 2 if its setup fails.
**All of them ran on the release candidate, 2078cd69. 332 pass, 3 fail and 8 give no verdict.** Nine of those 11 pass with one change each.
[A table](reproductions-0.6.0.csv) has each of the 825 runs from bfc9cc1b on, with its commit, exit status and duration.

## The release candidate

The scripts ran on eight cores of a busy AMD EPYC, up to 15 at a time, in 41 minutes and 15,600 CPU seconds. A script began whenever the measured load was under 6.7 cores.
`hub_leaves_never_catch_up` had all eight cores, and the two of `overload` had three. None was repeated to get a pass.

- The three that depend on timing passed five times each: `grpc_handshake_log_blocks_predictions`, `reload_drops_unstored_revocation` and `wiped_node_serves_worse_encoder_in_rollout`.
- Seven ran with `SHEAFMESH_SINGLE_PROCESS=1`. Five of them measure or limit the process that they start. `failed_pin_applies_after_kill` and `refused_deletion_applied_after_restart` inject a fault into it, and give no verdict without that variable.
- Each had its own network namespace with only loopback, except the seven that install a package. Two of those install another PyTorch.

| script | its result |
| --- | --- |
| `closed_loop_loses_feedback` | 5,000 of 5,000 labels are stored. |
| `frame_stream_exceeds_node_memory`, `backbone_exceeds_memory_limit` | 896 and 864 MiB, against 1,024 |
| `backbone_holder_stops_committing` | 1.7 rounds without a commit, against 6 |
| `wiped_node_with_backbone_is_not_ready` | Ready after 13 rounds, against 20 |
| `idle_node_exceeds_write_target` | 51 kB a round. A run at 0ea9e1f4 gave 94. |

### Scripts that do not pass

A twin is the script with the one change that the table names. Each twin passed on the candidate.

| script | exit status | cause | twin |
| --- | --- | --- | --- |
| `blockage_gains_nothing_from_mesh` | 1 | **A missed target:** an F1 of 73.4, against 82.2 for a central MLP. It [needs other nodes' heads](blockage-in-a-mesh.md). | None |
| `turn_not_corrected_on_recorded_drives` | 1 | **Weaker than 0.5.1:** 13 drives give 56 points without a declaration, against a limit of 80. | `site antenna-moved`: 94 points |
| `retained_model_ignores_rotation_report`, `restart_discards_antenna_correction` | 1, 2 | **Weaker than 0.5.1:** neighbours no longer report a rotation, so the node scores 0. | The same declaration, and two labels in place of one, as in 0.5.0: 77 and 76 points |
| `equal_rows_of_two_files_are_merged` | 2 | `ingest` refuses the files and names the remedy, as in 0.5.0. | `--equal-rows=store` |
| `moved_directory_breaks_pin`, `pin_fails_after_rollout_cleanup`, `in_place_encoder_corrupts_fp32_answers` | 2 | Their encoders need a declaration, as in 0.5.0. | That declaration |
| `container_ignores_early_sigterm` | 2 | It waits for PyTorch in process 1, which now only forks the node and reaps orphans. | It waits for the child. |
| `unsynced_watermark_hides_lost_samples` | 2 | It looks for the samples in the write-ahead log. | It flips the bit in the value log, in the first request or in the last. The node stops in both cases. |
| `change_discards_blend` | 2 | Its node selects `local`, so it does not reach its case. It has no verdict at 139a2c3a either. [A test](bugs/change-discards-blend.md) covers the case. | None. With a shorter wait, the node still serves `local`. With 140 samples, it serves no blend. |

### Passes that show little

| script | why |
| --- | --- |
| `sections_reveal_repeated_readings` | The neighbour of a single site receives no section, as at 139a2c3a, so the attack does not run. |
| `growing_log_step_loses_rows` | Its step is no longer in the changelog, and is [refused](bugs/growing-log-step-loses-rows.md). A twin with the present step, `--skip-rows=300 --equal-rows=store`, stores all 600 rows. |
| `overwritten_recording_loses_first_rows`, `torch_upgrade_changes_frozen_weights` | Each accepts a refusal, and gets one. At 2ba6e53a, a twin of the first stored all 180 rows with `--source=second --equal-rows=store`. |
| `slow_round_drops_stepped_head` | It allows a fall of 10 points, where promise 5 allows 2. |

One run of the last fell by 8 points before its trigger, so it was repeated. **Its node also falls without the trigger,** by 3 to 11 points in 11 of 48 runs.
[That bug's page](bugs/few-labels-fall-below-best.md#a-lone-node-with-an-lstm) has the runs.

## Earlier runs

They had four or five busy cores. The first six rows are not in the table of runs.

| commit | scripts | pass as they are |
| --- | --- | --- |
| dfbaea23 | 331: all but `overload`, eight of `pilot`, and the two that install another PyTorch | 303 |
| dfbaea23's failures, after the fixes of sample keys and rotations | 15, and 13 twins | 14, and all twins |
| 7ac676e9, with the value log | 104: `samples`, `storage`, `upgrades`, `streams` and seven others | 98 |
| 7b1c28f7, with the changed heals | 19: `log`, 12 of `mesh` and one other. We stopped the run when CI took the cores. | 17 |
| 0b81c5ea | `outside`, `healthy_node_quarantines_itself` and `unmeasured_beam_discards_reading` | All 10 |
| 0b81c5ea | The three that depend on timing, `two_outliers_rotate_all_labels`, and two that had timed out on shared cores: `clock_rate_drift_delays_restart` and `idle_node_exceeds_write_target` | All 6 |
| bfc9cc1b | 97, mostly `log`, `mesh`, `changes`, `manifests` and `processes` | 90 |
| 0ea9e1f4 | 65, mostly `processes`, `selection`, `training`, `hosts` and `labels` | 62 |
| 2ba6e53a | 160 of the other areas, and 14 twins | 153, and 13 twins |
| d7c7ad89 | 17, mostly `pilot` and those that install a package, and one twin | 16 |

The last four rows found no regression. Their failures are the 11 above, the two attempts at a twin of `change_discards_blend`, and seven errors of the setup, which then passed.
Three scripts of `guards` look for the node's child processes, and wrongly had `SHEAFMESH_SINGLE_PROCESS=1`. Four that download a Debian package had no network.
In the first rows, five scripts lacked the recordings at first, and one lacked `faketime`.

Three more scripts had needed twins, and now pass as they are:

- `sections_reveal_repeated_readings` calls `decode_message`, which again returns a message with named fields.
- `restored_definition_starts_new_log` reads `docs/changes.md`, which is now an overview. The node resumes the expected log.
- `restore_renews_privacy_budget` had needed 70 positions in place of 40. We did not trace what changed that.

### Regressions that they found

| scripts | cause | state |
| --- | --- | --- |
| `export_exceeds_size_limit`, `earlier_promotion_forces_later_rollout`, `missing_node_directory_undoes_changes`, `removed_setting_stays_in_force`, `adapter_exception_crashes_node` | An overwritten file was refused. | [Fixed](sample-keys.md#an-overwritten-path); they pass unchanged. |
| `added_npy_file_changes_source` | A further `.npy` file changed the source. | The same |
| `two_outliers_rotate_all_labels` | 24 labels did not show an undeclared rotation. | [Fixed](site-changes.md#one-switch-for-the-whole-site); it passes unchanged. |
| `unsynced_watermark_hides_lost_samples`, with its bit flipped in the last addition of the value log | A power cut and that damage lost 20 acknowledged samples without an error. 139a2c3a stops. | [Fixed](node-writes.md#the-watermark); the node stops. |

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
