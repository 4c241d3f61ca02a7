# Review of the changed tests and checkers

## Problem

Several tests of release 0.2.0 had been weakened to pass. This review, by a model that wrote none of the changes, read every
change since cba8f12 to `tests/`, `testbed/`, `scenarios/`, `audit/` and the benchmarks' pass conditions. Where an assertion had
become weaker, the original was run on the current code. If it passed, it was restored. A second review, by another such model, did
the same for the changes since 4f492f9, and brought the first list up to date. Changes that only rename, follow a new format or add a
check are not listed.

## Checks that remain more lenient

| check | change | evidence |
| --- | --- | --- |
| `test_layer_trains_serves_and_exports` | Its gain of 10 points is measured on the linear head, not on the served model. | This hid a real loss: with a sparse embedding the served score falls from 71 to 46 (`kernel-head.md`). The served model may now lose at most 2 points, which it does in no case since the head on the readings (`memorised-rows.md`). The kernels raise round 1 to about 77, so an LSTM and a transformer gain only 3 points, and a frozen transformer loses 0.4. |
| `test_training_improves_both_tasks`, `test_encoder_whose_step_takes_several_rounds_still_learns` | The same. | This hid a loss with the default encoders: in the first, 60 rounds take the served blockage score from 82.3 to 78.6 until the head on the readings, and beam from 85.6 to 85.2. The linear heads start at 67.3 and 60.8. The second gained 7.6 points. The served model must now exceed the linear head's start by the original margins, and lose at most 2 points in the first and none in the second. |
| Shared antenna, `test_coupling.py` | An error ratio under 0.4 became one under 1.1. | The original gives 1.08. That gain came from sending a whole head, which promise 3 forbids. A first replacement could not fail: 0.66 with the key and 0.58 without, against 0.7. The test now has a control without the key. |
| Agreement 8 rounds after a heal | The served encoders are equal by then, but the answers need not be. | With 420 labels, the two losing nodes still blend with RETAINED. A blend lasts 10 rounds, or as long as RETAINED is better. |
| `test_nodes_of_a_site_share_a_frame...` | It runs on format version 2 only. | In version 3, two halves of one site's coordinates get frames that differ by up to 0.24, at a deviation of 0.51. `normalization.md` measured no loss from that. |
| `test_noisy_frames_of_a_scene_count_once...` | Frames with different labels no longer count as distinct. | Intended: it is stricter for privacy, and the opposite assertion replaces it. |
| The `model` fixture of `test_drift.py`, and the encoders of `test_kernel_drops_out...` | The mean of rounds 16 to 30, not the last iterate. Seeds and limits are unchanged. | A node also serves an average. The last iterate passes at abc735d, and under 5 of 6 perturbations of its initial weights by 2e-7. In the sixth, 5 flipped blockage labels in 100 made the optional drift correction move a label by 0.57, against a limit of 0.5. The result would depend on the CPU, so it was not restored. |
| `test_selection.py`: a switch to LOCAL, and a longer blend | A lower score no longer suffices; the squared error must agree. | Intended (`selection.md`). The original cases give no error, and fail. Each has a new case with the opposite outcome. |
| `test_local_does_not_displace_a_blend` | LOCAL is first better one round after the fork. | In the fork's own round, the node now blends LOCAL with RETAINED. |
| The control of `test_one_round_refits_the_heads...` | Stale heads must cost the served model 10 points, not 20. The limit of 20 applies to the linear head, and to the model without the kernel on the readings. | That kernel needs no encoder. The original was restored at 2c4d58b, where the loss was 26 to 34, and failed at b54e431 with 16.4. Over six rounding perturbations the three losses are now at least 12.5, 39 and 45. The refit's limit of 2 is unchanged, and also applies to the linear head. The review wrote this replacement, so nobody else has checked it. |
| `test_gain_is_near_zero_for_a_node_that_trains_alone` | The reported gain may be a whole margin from 0, not half. The true gain, on 2,000 new rows, must now be under 3 points and within the margin of the reported one. | The original fails at 4b0eef4, with -6.7 against 4.8. That is 3 of 45 rows, and the true gain is -1.6. Half a margin is one standard error, so the original was wrong. A bias of 5 to 8 points in the report alone would now pass. |
| Overload | No test bounds the CPU time of admitted requests. | `test_admission.py` went with the adaptive limit. Tests cover the fixed bounds on a batch's requests and FLOPs; only `prediction_latency.py` measures their effect. |

These checks are new, so they replace nothing, but they are wider than the promise:

| check | limit |
| --- | --- |
| `answers` in the fault schedules | 2 + 100 / sqrt(labels) points in place of 2, as a mean over the node's tasks: 6.5 at 500 labels, at most 22 for beams and 52 for blockage. A promoted node gets a new baseline, and a corrected one is exempt for 10 rounds. |
| `python -m audit changes`, `rollout` and `shard` | A catch-up may take the fleet's bound of about 20 rounds. The limit was 13 until a run took 18.2. The promise allows the bound, and `run` keeps 13. `shard` does not check the budget, since its links have no proxy. |
| The references | Checkpoints are ranked with heads fitted once, and the winner is tested after 5 head rounds. On four pooled fits 0, 5, 8 and 30 rounds gave 89.3, 89.0, 88.9 and 88.8, so 5 is no handicap, but `central` may be 0.3 below its best. They share the node's objective, whose change took `central` on `district` from 82.9 to 82.8. |

## The weakenings of release 0.2.0

| weakening | verdict |
| --- | --- |
| 3487bc0: privacy off in `create_line` | Restored. See above for the empty entries. |
| 3487bc0: 400 iterations for the attacks' self-test, but 150 against the defence | Both now use 400, and pass. |
| bd6aa6f: agreement after 14 rounds, from 8 | 8 again. `is_agreed` had moved to the log's weights; it compares the served ones again too. |
| 69c30cc: round 68, from 62 | 62 again, on the served weights. |
| fc1bb7a: a mean over 40, from a median over 60 | Restored. Its other change is not; see above. |
| 0ea9d4a: no beam limit | Restored at 40, beside the limit on the second task. |
| Two checkers imported `READINESS.timeout_rounds` | Both state 6 rounds themselves. |
| `fault_limits.py` exempted a refusal after any fault | Only a fault after the boot, on a path to a holder, counts. It has a test. A later fault anywhere still excuses a late heal, which `check_convergence` then bounds. |
| Agreement counted while healed nodes were down | Consecutive probes must include each of them. It has a test. |

## Restored in this review

| check | what had changed |
| --- | --- |
| `test_one_round_refits_the_heads_after_the_encoders_change` | Its control had moved to the linear head. It applies to the served model again, whose stale heads now get the new stepped weights as well as the new encoders. See the first list for its limit today. |
| A lone node's gain over training alone is near zero | Deleted with `test_solo_baseline.py`. It is now in `test_candidates.py`. |
| `test_only_a_node_with_spare_budget_advertises_its_chunks` | Deleted with the old flood, although the new one had the same condition. Advertisements have since gone; a test of their purpose, a second source for a missed entry, replaces it. |

## Restored after this review

| check | now |
| --- | --- |
| `reconvergence` and `max_disagreement` skipped a node that served LOCAL, RETAINED or a pin. | Its stored log is probed. A planted bug behind a pin is found. In a rollout, each version of an encoder is compared by itself. |
| `test_neighbor_with_a_rotation_corroborates_one_new_label`: seeds 1 to 9, from 1 to 5. | The medians of seeds 1 to 5 and 1 to 9, the means of 9 and 15 seeds, and 9 of those 15 must exceed 40. One to three seeds are not followed. The first median was dropped again at 357bffb, and restored: it held under all 6 perturbations, once with only 42. |
| `test_no_file_holds_a_deleted_reading` allowed 10 of 2,400 in a large database. | It allows none. |
| The test of entries over a one-way link went with the parameter that it patched, at ff4c7fd. | It is back, with rounds of 0.8 s, at which the defaults push to a distant node. Its first case, a leaf near the sequencer, gets no pushes by default. |
| Tests on `create_line` had empty entries from round 10. | The default is 420 samples, which have no privacy limit. |
| Two outside reproductions no longer reached their cases. | Two tests do: one fails if a rollout deletes another sensor's LOCAL encoder, and one if a gain is reported after 30 updates. Both bugs were planted. |

## Changed, and as strict

| check | why |
| --- | --- |
| `test_holder_that_stays_one_entry_behind_is_found`: a threshold of 1e-4 | With the default, one entry of lag breaks no promise. The subject is that no exemption excuses it. |
| `test_round_with_an_estimate_encodes_the_samples_once`: two passes | One for each set of weights. |
| `test_readiness.py`: 100 or 420 samples, and a restarted relay | They restore the preconditions: a node that serves SHARED, entries too large to pass, and a relay without the log. |
| The wiped node with a wrong clock: the fleet's last entry, from entry 20 | At phase 0, entry 20 does not exist yet. |
| `test_missed_entries_are_requested_together`: one more round of outage | The head is now requested apart from the backlog. The deadline after the heal is unchanged. |
| `test_privacy_budget.py` and `test_forks.py` measure movement on the log's weights | Their subject is the log. The served weights may be LOCAL. |
| Tests of TorchScript, float16 packing, the delayed switch, probes and whole antenna heads | The mechanisms are gone, and their successors have tests. |
| `test_progress.py`, `test_outer.py`: a branch loses weight with its labels | The training fraction now follows the holders' weight. The limits are unchanged. |
| Fault seeds: other label counts, default privacy | The seeds that once failed keep their workload, and run with and without privacy. |
| `regression` counts every fifth round, although all up to 30 are scored | As before, and as the manual states. |
| The cut-off node's gain is measured from its best earlier score | Stricter. |
| The references and the rivals | Their heads come from the node's `Trainer`, so they have its kernels, and their encoders its layout. |
| `test_reserve.py`: a file system of 8 MiB, from 4 | Another writer still fills it, and a case with larger commits was added. |
| `test_core_lease.py` on a virtual clock | It still tests one lease per core, a release and the timeout, and adds the growth of the limit. |
| `test_fine_sums.py`, `test_lowrank.py`: a sum's size follows its contributors | Exact size ranges replace a boolean, and the error limits are unchanged. |
| `test_sequencer_role_moves_only_where...`: rounds 6 to 26, from 16 to 42 | It needs as many handovers in fewer rounds, patches two constants fewer, and has a control. |
| The privacy attacks model the new ridge and momentum | An attack with the old objective would have been weaker. |
| `test_held_out_rows_that_the_encoder_fits_worse...` turns the new noise test off | Both assertions are unchanged, and still isolate the held-out test. With the noise test on, the control would fail and the main assertion could not. |

## Changes since 0.3.0

A third model, which wrote none of the fixes, read every change since 03a54f2 to existing tests, checkers and documents.
A fourth did the same for the changes since 3f129c4, and checked the tests that the third had strengthened. Nobody else has checked
the fourth's.

### Checks that are more lenient

| check | change | evidence |
| --- | --- | --- |
| `test_samples_that_are_stored_again_in_the_same_order_train_once` | 19 readings of 12 values replace 11 integers. | The original input cannot be told from a fixed route, but the change hid a loss. 100 copies of 60 positions with index labels took the mean score of four seeds from 35.4 to 28.0, where 0.3.0 lost nothing. They now train once. |
| `test_repeats_keep_their_label_frequencies...` | 900 and 400 rows became their shares of 256, within 1. | The original stated the promise. The cap is the cost of the fix for parked vehicles. The original is an expected failure (`bugs/only-some-repeats-train.md`). |
| `test_new_node_waits_for_its_encoders...`, `test_neighbor_with_a_rotation...` | A report needs 4 labels, not 3. | Intended: three outliers gave a report with probability 1 (`bugs/false-drift-correction.md`). Seeds and limits are unchanged, and the opposite assertion covers 1 to 3 labels. |
| `reconvergence` | Agreement no longer waits for a node that stays down to the end, once one target of the heal has been probed. | Such a heal was not judged, and can now pass. A heal with a later fault was not judged either, and can now fail. |
| `Run.is_serving` | If every clock is up to 900 s slow at the start, requests count only from the first node's epoch. | That wait is documented. One correct clock ends the exemption, and a test shows it. |
| The fault schedules | A wiped node keeps its external record, and a node in a rollout has the earlier definition. | Both match a real data directory's wipe. No schedule loses the whole machine. |
| `regression`, and `answers` in the fault schedules | A wiped peer is a source of an encoder only if it could have fetched that itself. | This, and no fix, makes seed 7538 pass, and the checker is still stricter than the promise. `reports.md` of 0.3.0 exempts a wiped node "while it reaches no holder that kept its disk". A revocation cuts off nodes 3 to 5 for good at round 17, and all three lose their disks by 18.3. Node 4 falls from 81 to 68: it has 94 labels, and no other node that it reaches has its task. |
| `reconvergence`, `max_disagreement` | A node is not probed while its disk is full. | It cannot commit a newer copy. No heal was judged then, and now the others' is. The simulated test of this ignores the invariant `convergence`, which still counts that node. |
| Two tests of `test_substitute.py` | They run with no peer that has the replaced log. | Otherwise the originals fail: the node serves the fetched weights, as its neighbours do, and does not train them. `test_retained_snapshots.py` and `test_returning_samples.py` cover that case. |
| Expected failures of `test_ambiguous_rows.py` and `test_earlier_corrections.py` | Two now expect a refusal, not a skip. A third, for a new recording with an added sensor, got varied labels. | A refusal restores no deleted row. The third's input equalled a file that gains a sensor, which must be skipped (P98); `bugs/equal-files-are-one-recording.md` has what remains. |
| The expected failure of `test_full_disk.py` | A node must serve without a reserve, in place of 200 growing commits on a full disk. | No fixed reserve covers unlimited growth. The new test's node has no peers; an outdated one that reaches a peer still answers 503 (P21). |
| `test_linear_powers_that_release_0_3_0_took...` | It uses a fleet file of 0.3.0. | That is the bug's case. A new fleet still refuses those powers. An existing one again reads positive dB as linear, unless it sets `power_unit` or `strict_input`. |

### Exemptions of 0.3.0

The fifth review read these changes. Their four new planted cases fail with the earlier checkers.

| exemption | now |
| --- | --- |
| `sync_flag` allowed 3.5 rounds. | It allows the promised 2, and reads the flag as an answer does. A planted lifetime of 3 is found. |
| Any start on a full disk could refuse. | A node that answered until its exit must answer again, unless its disk is outdated or it has been given new encoders. A planted refusal is found. |
| The audit took a disk as outdated 3 rounds after its stop or last answer. | It is current for the promised 4 rounds and 5 s from the round of that answer. |
| The audit allowed any catch-up in `changes` and `rollout` about 20 rounds. | It allows 13, unless some node reports a rollout meanwhile. |
| The suite's fault seeds had no operations, and none that had failed. | It has three random ones with operations, and 42, 118, 131, 219, 492, 579, 995, 6502, 7538, 7673, 7819, 20309, 25321, 25587, 27120, 33946, 700165, 700348, 700534 and 700583. |
| `entry_in_flight`; `lost_disk_and_wrong_clock`; a promoted node; errors other than 503 in a catch-up; a disk of 3 rounds in `catch_up.py`; overflowed datagrams. | They are gone. |

These stay:

| exemption | why |
| --- | --- |
| A first commit 8 rounds after an outdated start that hears a peer | The node waits up to 6 rounds for a neighbour's time, since a commit under a wrong clock would move its round for good. A cut-off start gets 3.5. |
| Refusals on a full disk that is outdated, or whose node has new encoders | Every write fails in this fault, and a node serves only what it has committed. |
| Refusals on a full disk after a crash between the external record and its commit | The node cannot tell that from a restored copy that lacks one served round. P17 allows the 503. Seeds 52065 and 52380 showed this once the exemption was narrowed. |
| The fleet's bound for a catch-up in a rollout, and always in `shard` | That is the promise. A shard may not see the nodes that are in the rollout. |
| `fault_within_bound` after any fault anywhere | P59 restarts the bound at each fault, and `convergence` checks the new one. |
| The wider limit of `answers` | A node with few labels varies by over 2 points without a fault ([not fixed](bugs/worse-than-alone.md)). |
| The long seeds that failed are not in the suite. | Each has up to thousands of rounds. `test_few_labels.py` has a shortened one. |
| The first table of this file | Each row has its reason, and none excuses a bug that has since been fixed. Their originals were not run again. |

### Promises that are narrower

Each is the recorded cost of a fix.

| page | 0.3.0 | now |
| --- | --- | --- |
| `data.md` | Repeats all train, unless their labels never differ. | 256 of a scene train, in proportion to its labels, and 1 or 3 of exact copies. |
| `data.md`, `api.md` | A correction erases the old content before it succeeds. | A reader makes a relabelling fail unapplied. It waits for a later reader. If the disk fails afterwards, for 30 s, it gets 200 with `erasure_error` (`bugs/relabelling-outlasts-disk.md`). A deletion gets an error, but holds. |
| `data.md` | The default adapter resamples any axis. | Under `strict_input`, as in a new fleet, it refuses 7 or fewer columns, and 3 against 4 channels. |
| `data.md` | Without ids, a row that equals a deleted one is skipped. | If its rows recur, a sorted file is refused, and a random subset can be stored (`bugs/subset-of-discrete-file-returns.md`). |
| `api.md` | A request may have any subset of the sensors. | It gets 503 if the head has trained on none of them, which takes 8 stored rows. |
| `api.md` | A stored peer list lasts until `node.toml` changes. | A start also drops one that exceeds the budget. Keeping it would break the budget or starve the logs, and only a running node can replace it. |
| `tasks.md` | `power_unit = "auto"` takes positive rows as linear. | Under `strict_input`, it refuses those that may be dB, including some linear ones. |
| `tasks.md` | `regression` trains on the labels as given. | It clips up to 4 extreme ones on each side, and takes magnitudes from 1e30 as missing. |
| `tasks.md` | A score needs 18 labels that are not consecutive frames. | There is none if every reading recurs, or from samples that a direct upgrade from 0.1.0 found. |
| `changes.md` | `promote` ends any rollout. | It gets 409 if the new encoders have not caught up within 14 rounds. Ending it then would stop the node's answers (P21), and a 200 with the rollout open would break P144. |
| `changes.md` | A pin serves while any sensor fits. | One from before 0.4.0 answers 503 once one of its sensors is lost. It has no heads for the others, and scored 37 in place of 90. |
| `models.md`, `guarantees.md` | `export` writes a running or stopped node's model. | It fails in a catch-up, and for a stopped or pinned model with sketches of deleted samples. In a catch-up no model is served, and a file without the sketches would not be the served model (P29). |
| `guarantees.md` | For readiness, every candidate counts as a link. | Only while a slot is free. |
| `guarantees.md` | `encoders_in_sync` is true only for `shared` alone. | `shared` includes earlier models from the same branch, with up to two thirds of the weight; the status lists them. Any other makes the flag false (`bugs/sync-flag-ignores-earlier-models.md`). |
| `guarantees.md` | The privacy budget is for a node's lifetime. | It is renewed once none of its readings is stored, and the account can miss a few altered ones. 0.3.0 renewed it at any wipe (`bugs/wiped-holder-keeps-spent-budget.md`). |
| `sheaf.md` | Sections survive a partition, and a node contributes from 40 labels. | A fork's loser discards its head sections if its encoder moves far (`bugs/losers-sections-misdirect-winners.md`). The labels must be of 32 scenes (`bugs/sections-reveal-static-scenes.md`). |
| `data.md` | Without ids, equal rows of two files are one sample. | Rows that recur are stored for each recording (`bugs/equal-rows-of-two-files.md`). |
| `drift.md` | 16 labels correct a change other than a turn. | It can take about 150, and the correction must remove a tenth of their error. Equal labels correct nothing (`bugs/constant-new-labels.md`). |

### Strengthened in these reviews

| check | why |
| --- | --- |
| `test_local_encoder_is_as_good_after_a_relabelling...` | It passed with the retraining turned off: 71.9 against 72.6. It now compares the weights too. Their relative distance is 0.03 with the fix and 1.6 without. |
| `test_few_rows_show_a_rotation_after_a_reload...` | It only asserted that no turn is reported. A case with 4 labels must report one again. |
| `test_crash_at_any_statement...` | It skipped all per-sample writes of the migration. It is now killed among them too. |
| The exemption for wiped peers in `regression` | It had no test, and ignored a peer for ever if nobody else held one of its sensors. It now applies to each encoder. |
| `test_small_drift.py` | A reduced scenario had replaced the whole one, although nothing shows that both fail for one cause. It now has both. |
| `test_encoder_inputs.py` | A case with a trainable scale was replaced by a frozen one when it began to fail. It is back, and now passes (`bugs/trainable-scale-gets-normalised-readings.md`). |
| `test_returning_samples.py` | No test showed that a node with fetched weights learns from samples that return. It goes from 40 to 65 points. |

### Changed, and as strict

| check | why |
| --- | --- |
| `test_deletion.py`: a resumed deletion erases, not the opening of the store | Erasing held up the start. `test_erasure.py` shows that a real node finishes it. Pending rows no longer count, which is stricter. |
| `test_relabelling_survives_a_repeated_ingest` | The original required 409 for a file without a removed task, which was a bug. A label that the sample never had still gets it. |
| `test_withdrawn_labels_stop_counting_as_learned...` | The original required that one step restores all validity, and its successor that steps restore the evidence of deleted labels. Both were bugs. Relabelled ones must still regain all of it. |
| `test_disk_that_is_restored_with_its_clock...` restores the external record too | The original fails only because the node now knows at once that its disk is outdated, and refuses. |
| `test_rollback_after_a_wipe_and_a_wrong_clock_is_found` | Stricter: the exemption `lost_disk_and_wrong_clock` is gone, and the planted rollback is still found. |
| `test_adapter_sees_bounded_chunks_and_each_row_once` | The probes run first, and no extra row is allowed, where 4 were. |
| `test_long_deletion_keeps_its_connection...`, `test_request_bodies.py` | The mocks follow the driver, with the same statuses. `id:previous` is gone; a client of 0.3.0 sends it only to a node that lists `layouts`. |
| `test_peers_change_at_run_time...`: a clean stop leaves an empty write-ahead log, not none | It still shows that the database is complete (`bugs/stale-log-after-restore.md`). |
| `LogInvariants` | Stricter: it also observes holders without samples. |
| Reports | Stricter: an unfinished shard, uncounted datagrams and a group without a score fail the run. |
| `test_node_whose_peers_are_removed...` | The original required the opposite of P32. The node must still continue its log. |
| `test_promotion_without_readings...`, `test_documented_changes.py` | They require P143 and P146 of 0.3.0 again. An added task may cost 2 points, not 5. |
| `availability` | Stricter: only status 503 is exempt, a disk is current for 4 rounds, and an intact node that starts cut off must answer after 2.5. `waiting_nodes` only keeps the earlier limit for revoked nodes and those with only guests. |
| `test_store_equals_its_model` | Stricter: it no longer excludes equal readings. A corrected index must take a new label size (`bugs/corrected-labels-keep-old-size.md`). |
| `test_writes_past_the_limit_get_429`: the mock has a configuration | It still fails if the route takes no write slot. |

### New tests

The expected failures were run with `--runxfail`, and each failed for its bug's reason. The exception is the whole scenario of
`test_small_drift.py`, which takes 10 minutes: neither these reviews nor the suite run it (`run=False`).

Of 97 tests of rank 1 bugs that were run on the source of 0.3.0, about 70 fail on the behaviour that they test, and seven more do once a
missing method or attribute is bypassed. `test_outdated_labels.py` passes there, and fails on the commit before its fix, since an earlier fix caused
that bug. Others need new interfaces, so six fixes were turned off in the current source: the pooling of gains, the sections' count
of scenes, a late site's weight, the reload in steps, the atomic export, and the retraining of `local`. Only the last went unnoticed; see above.

These were not shown to fail without their fixes, other than on a missing interface: `test_module_copy.py`, `test_rollout_evidence.py`,
`test_earlier_fleets.py`, most of `test_substitute.py` and `test_program_safety.py`, `test_load_decodes_a_bounded_part...` and
`test_export_fits_a_node_that_lost_a_sensor...`.

Of the later tests of rank 1 bugs, 17 cases for 10 bugs were run on the source of 3f129c4. All fail there on the behaviour that they test.

## Changes since 22344a2

A fifth model, which wrote none of the fixes, read every change to existing tests, checkers and `docs/`, and each later edit of a
new test. It ran the original of every case that was removed or replaced.

### Checks that are more lenient

| check | change | evidence |
| --- | --- | --- |
| `test_neighbor_with_a_rotation...` | The mean of seeds 1 to 5 must exceed 40, not their median. The other four limits rose from 40 to 55. | The original now fails, with 39.9; 22344a2 has 40.3. That median is the score of seed 1, and none of the 30 scores moved by more than 0.7. Seeds 1, 2, 4, 11 and 13 score 15 to 41 on both commits, and the others 70 to 83. The median is back as a test of its own, with one case as an expected failure (`bugs/one-label-gives-imprecise-turn.md`). |
| `test_model_with_members_is_not_marked_as_in_sync`, an expected failure | `test_member_origins.py` requires a false flag only beside an earlier model from `local` or a lost branch. | The original still fails. It would keep healthy small nodes out of sync, against P23. |
| `test_encoder_that_converts_its_input_gets_raw_readings` | Two uncentred logarithms get the exact readings times 2^20. | The originals fail. Such encoders collapse on raw readings (`bugs/uncentred-logarithm-collapses.md`). |
| `test_wildcards_give_the_row_major_order` | `front*,rear*` matches `_x` and `_y`, not `_angle` and `_range`. | The original passes on 0.3.0 and 22344a2, and is now refused as ambiguous (`bugs/point-columns-transposed.md`). |
| `test_rows_that_replace_the_end_of_a_log_are_new`, `test_deleted_row_is_stored_with_the_inserted_class` | These new tests became expected failures when their fixes were undone or narrowed. | Both fail on 22344a2 too (`bugs/replaced-end-loses-rows.md`, `bugs/correction-looks-like-inserted-class.md`). Both now pass without a mark; other cases keep these bugs open. |
| Simulated wipes | A node keeps its backup of earlier models. | So does a real one. `test_small_node_keeps_its_score_through_a_wipe` passes through that backup, and no test shows the loss with the whole machine. |

### Promises that are narrower

| page | now |
| --- | --- |
| `data.md` | An encoder that only takes an uncentred logarithm can get its readings in another unit. |
| `data.md` | A relabelling waits without a limit for a reader that began after it. |
| `tasks.md` | Deletions under 0.2.0 or 0.3.0 widen the margin by up to 100 points (`bugs/upgrade-keeps-inflated-score.md`). |
| `drift.md` | Beam indices need 6 labels, also after a report (`bugs/index-labels-need-six.md`). |
| `changes.md` | A node with few labels can lose by following its neighbours (`bugs/small-node-follows-neighbours.md`). |
| `protocol.md` | The shared encoder takes fewer steps beside a congested relay, and none for up to 11 rounds after the sequencer loses most holders. |
| `api.md` | A client that closes its sending side may get no answer. |

### Restored, or changed and as strict

| check | why |
| --- | --- |
| `test_only_rows_that_were_always_held_out_are_scored` | It was removed when a later fix made its small case fail. It is back, with that case as an expected failure, and its bug is no longer listed as fixed. |
| `test_codes_of_few_states_keep_their_repeats` | It counted training rows. `test_recall_head.py` requires each state's class with a probability over 0.99. |
| `test_many_copies_of_short_readings...` | Copies of 60 positions train once, as in 0.3.0. A case with 200 keeps the three. |
| `test_sorted_or_filtered_discrete_file...` | The filtered file must be skipped, which is stricter than a refusal. |
| `test_constant_that_is_drawn_at_import...` | With its mark removed, it first calls `import_user_modules`; the original still fails. `test_user_imports.py` shows that `node`, `export` and `evaluate` draw equal constants. |
| `test_leaves_of_a_hub_catch_up_within_the_bound` | The case with 8 leaves passes unchanged, and one with 16 is the expected failure. The one with 6 had been dropped; it passes, and is back. |
| `sync_flag`, and the exemption for an interrupted commit on a full disk | The flag is read as a prediction reads it, and the exemption is narrower than in 22344a2. The planted bugs are still found. |
| `test_gain_pool.py` | Two helpers drop the new margins, which `test_gain_margins.py` tests. |

Every other expected failure that lost its mark kept its body. Each new one was run with `--runxfail`, and fails for its bug's reason.

Three new expected failures passed on 22344a2, so they were regressions from later fixes. The first and the last have since been fixed:

- `test_fixed_terminal_among_scattered_vehicles_is_a_scene` with 6 m of noise (`bugs/noisy-vehicles-hide-fixed-terminal.md`);
- `test_deleted_row_of_a_whole_file_is_stored_with_the_appended_class` (`bugs/correction-looks-like-inserted-class.md`);
- `test_rows_from_the_strip_beside_an_obstacle_cancel_no_correction` (`bugs/adjacent-rows-cancel-correction.md`).

Only seven of the new expected failures were run on that commit.

The tests of the 228 bugs that were fixed at 22344a2 were run on the source before their fixes. For 193, a test failed other than on a
missing interface; where bugs share a test file, that test may be another bug's. Three more fail on the source of 0.3.0. The next section covers the other 32.

## Changes since e8aefe6

A sixth model, which wrote none of the fixes, did this review.

### Fixes that were turned off

Each of those 32 fixes was turned off in the source of e8aefe6, with one to three separate edits, and a test that its bug names then failed.
The edits do not cover every part of every fix. Five parts could be removed without a failure of the named tests. They now have tests, which fail without them:

| part | test |
| --- | --- |
| The sections' reserve in the budget | `test_entries_that_exceed_the_budget_leave_a_projection_its_bytes` |
| The atomic write in `export`, and in `samples export`. Only the shared function was tested. | `test_export_files.py` |
| The time of each reply in `status --fleet` | `test_fleet_polling.py` |
| One disk copy for each `restore_disk` in the simulator. That of a cluster was not checked. | `test_nested_restores.py` |

Two edits still pass their bugs' tests. Without `has_further_task`, the blend after an added task gives the same 31 scores, since the ordinary rule extends it
there. A loader that counts unusable rows passes too; one that takes only the newest rows fails.

### Changed tests

Every change to an existing test or checker was read, and each later edit of a new test. None is more lenient than in e8aefe6.

| check | why |
| --- | --- |
| Six expected failures lost their marks. | Each kept its input and its assertions. |
| `test_file_has_no_private_arrays...`, `test_one_wrong_clock_does_not_spread...`, the simulated host's backup | They follow new interfaces. The first also requires a retry after a failed write. |
| `test_rows_from_a_part_of_a_removed_obstacle...`, a new test | Its two cases were replaced by others. They still pass, and are back. |
| `test_empty_entries_of_an_outage_add_no_evidence`, a new test | It compares terms, since the count of branch switches included one from before the outage. That assertion fails without the fix. |
| `test_later_branch_that_needs_raw_readings...`, a new test | One case became an expected failure when its fix was undone (`bugs/later-tokens-get-normalised.md`). |
| `test_waiting_change_sends_interim_responses`, a new test | It requires them with the header `Sheafmesh-Keep-Alive`, and none without it. |

### New tests

For every commit that fixes something, its new tests were run on its parent's source. At least one failed on the behaviour that it tests.

Each new expected failure was run with `--runxfail`, and fails for its bug's reason. Each was also run on e8aefe6 and on 0.3.0, where
about 40% give no verdict. These pass there, so they are regressions:

| bug | passes on |
| --- | --- |
| `bugs/spikes-prevent-logarithm-unit.md` | e8aefe6, but not 0.3.0 |
| `bugs/restart-in-partition-shares-deletion.md`, `bugs/one-label-gives-imprecise-turn.md`, `bugs/matlab-single-points-become-one-cloud.md` | 0.3.0 |

`test_rows_that_follow_a_second_cut_are_stored` fails on e8aefe6, and passed until its fix was narrowed.

### Promises that are narrower

Each is an open bug, in which the documents now state a limit.

| page | limit |
| --- | --- |
| `data.md` | A threshold in physical units, or clamped tokens after another layer, need `normalization = "none"` (`bugs/threshold-gets-normalised.md`, `bugs/later-tokens-get-normalised.md`). |
| `models.md` | An encoder of variable length must accept 64 points (`bugs/minimum-length-refused.md`). More operations fail an export (`bugs/export-needs-tensor-code.md`). |
| `data.md` | An uncentred logarithm gets its unit only if 99% of the readings stay below any clamp (`bugs/spikes-prevent-logarithm-unit.md`). |
| `api.md` | A revocation that gets an error can still apply (`bugs/failed-revocation-applies.md`). |
| `drift.md` | Labels from one small area can cancel or restore a correction (`bugs/local-labels-mislead-correction.md`). |
| `changes.md` | One sensor can hide another's worse encoder in a rollout (`bugs/rollout-hides-single-sensor-loss.md`). |

The README's figure for eight lidars fell from 54.1 (P67) to 52.6, and their rounds to the target rose from 25 to 30 to 35 or more.

In e8aefe6, `models.md` also allowed a wiped node to lose its earlier models. That is fixed (`bugs/wiped-node-overwrites-earlier-models.md`).

### Statements of 0.3.0 that its code did not meet

The documents now describe the behaviour, which is intended.

| statement | behaviour |
| --- | --- |
| A task without labels keeps its last head (P88's exception). | It answers 503, as P28 says. A real node of each release showed that. |
| A blend lasts at least 10 rounds (P31). | There is none if the encoders hardly moved. It ends once the new model is significantly better, or has far more evidence and does not seem worse. |

## 0.5.0

A model that wrote none of the changes read those since 20a7c9b to existing tests, checkers and `guarantees.md`. It ran only the tests that it
restored. Nobody has checked its replacements. Changes in [the authors' list](#the-authors-list) that the next two tables do not name are as
strict, or follow a changed rule and are as strict under it.

### Weaker

| check | change | evidence |
| --- | --- | --- |
| The `reconvergence` bound at a hub | 84 rounds for 16 leaves, from 24. | It grows from six leaves on, although the tests of 6 to 8 meet the usual bound. The test of 16 allows 67 rounds. |
| Promise 4 (not listed) | It exempted an outage of two rounds in a log's first 30 entries. It now exempts the entries that [the movement limit](bugs/copies-disagree-at-bound.md) leaves out. | A known issue with an expected failure. The checker's threshold is unchanged. Not compared with 0.4.0. |
| Random labels, in `test_drift.py` and `test_drift_durability.py` | Up to 20 or 10 older rows may change. | Requiring none passes under three CPU settings, and fails with `ATEN_CPU_CAPABILITY=default`. Not restored. |
| "adapter of version 2" in `test_answer_paths.py` (not listed) | Deleted. | An earlier fleet's adapter that mixes rows is now refused. The changelog names only the checks of `strict_input`. |
| `test_new_file_without_a_removed_task_is_stored` (not listed) | The new file needs a declaration. | The changelog says so. The refusal loses nothing. |
| Choices of a substitute, and `test_only_a_significant_loss_reaches_...` (not listed) | Three unit tests are deleted. | Only the simulations of `test_replaced_logs.py` cover fetched slots. |
| `test_withdrawn_labels_stop_counting_...` | 30 steps, from 17. | After 17, the ledger has 380 of 397 labels. |
| Fourier features of `x / 500` | An expected failure. | Such an encoder is neither refused nor given raw readings. |
| `single_site_quorum`, and a quorum of 2 in `test_section_traffic.py` (not listed) | Tests of sections run below the default quorum. | Those with one sender need it. `test_quorum.py` covers fragments under the default. |

### Restored

| check | now |
| --- | --- |
| Concurrent, interrupted and evicting ingests without ids, deleted with the file matching | `test_partial_ingests.py` passes. |
| A node that is significantly worse on 50 rows does not follow a gain of 5 points | It passes, in `test_rollout_limits.py`. |
| The expected failure on two rows | Again an expected failure, in the same file. |
| Three tests of accuracy in `test_coupling.py` | They also pass under the default quorum. |

### As strict, and not listed

The `budget` checker also limits files, to 0 bytes without `file_budget_bytes`. An event exempts only the nodes that it affects. The digest of a
served model covers its members. No fault seed that a test of 0.4.0 names gains a `faulty_compute` event. A migration is interrupted at each kind
of statement for four releases, in place of each statement for one. The model in `test_sources.py` replaces about 60 tests of file matching.

### Awaiting review

Added tests, other than as replacements; `create_fleet.py` and `old_formats.py`; whether `tests/cli/test_upgrade.py` replaces the test that the list
names; the benchmarks' pass conditions; and the testbed's samples and references.

### The authors' list

| old test | new test | why |
| --- | --- | --- |
| `test_group_links_to_a_wired_node_that_has_a_fallback_candidate[True]` (expected failure) | The same, with `is_mobile` on one of three nodes | Without a declaration, the two sides are configured alike. |
| `test_revocation_that_gets_an_error_changes_nothing` (expected failure), and the 503 of `test_bad_revocations_are_refused_and_a_failed_write_is_repeated` | `test_revocation_that_cannot_be_stored_is_accepted_and_stored_later`; 202 | The revocation is enforced, so the answer is no error. It says `is_durable: false`. |
| `test_buffer_keeps_the_newest_rows_and_never_writes_to_published_ones`, `test_images_stay_uint8_within_the_byte_limit`, `test_busy_task_displaces_no_row_of_another_task`: exactly the newest rows | The same tests, and `test_history.py` | Up to half of a limit is a history. The row counts and the values must still be exact. |
| `test_a_dip_after_the_deadline_fails_unless_exempt`: a pause of one group exempts both | The same test | Those cases now pause both groups, and pausing one must fail. |
| `test_freshness.py`, and three freshness tests of `test_late_site.py`: labels are fresh for exactly 32 updates | `test_freshness.py` | Freshness is a decaying number. The same events must give a fixed total, and it must reach exactly 0. |
| `test_beam_powers_in_any_unit_give_the_same_label`, `test_beam_labels_are_indices_or_powers`, `test_values_that_are_discarded_with_a_nan_get_a_note`: one NaN erases a beam row | The same tests, and `test_partial_sweeps.py` | Measured powers are kept. Stored labels in a dB fleet are sent with their marker. |
| `test_stray_delimiters_and_rare_notes_shift_no_cell`, two `test_rare_note_may_follow_...`, `test_long_row_whose_last_cell_fits_...`, `test_row_with_a_note_may_have_a_number_...`, and ragged fixtures of three other tests | `test_first_ragged_row_is_refused`, `test_omitted_notes_are_refused_and_empty_ones_are_read` | Every ragged row is refused with its line. The fixtures are now rectangular. |
| `test_ingest_under_db_converts_the_stored_labels_and_undoes_no_correction`, `test_files_from_before_and_after_an_inserted_class_add_nothing` | `test_power_unit_change.py`, `test_earlier_classes.py` | Only `relabel` replaces a label. The tests require that nothing changes, and that the changelog's step then converts every label. |

Faulty nodes, in `tests/sync/log`:

| old test | new test | why |
| --- | --- | --- |
| `test_invalid_sum_is_refused_and_reaches_no_model` | The same, with the sender's `verify_sum` disabled | The sender now drops its own corrupt sum, so the receiver's refusal would go untested. Every assertion is unchanged. |
| `test_overstated_weight_is_refused_and_both_ends_name_the_sender` (unreleased) | `test_overstated_weight_reaches_no_entry_and_its_sender_is_named`, with and without the sender's own check | One neighbour's refusals no longer quarantine a node, since that neighbour may be the faulty one. |
| `test_sequencer_with_wrong_weights_...` (unreleased, failing) | The same, with the fault in `expand_factor` | The smallest model never calls `expand_exactly`, so the test injected nothing. The file's fleets now have 48 rows a node and no privacy budget, for speed. |

Deletions as records, in `tests/sync`:

| old test | new test | why |
| --- | --- | --- |
| `test_counter_adds_each_withdrawal_once_and_ignores_evictions`, last step; `test_counter_survives_a_restart_...`, 500 withdrawn | the same tests with fewer labels, and `test_record_counts_deletions_beyond_the_learned_labels_but_the_survey_does_not` with the old counts | A survey reports at most the learned weight, 20. The record has the exact totals. |
| `test_counter_reads_a_record_without_the_withdrawn_count`, `test_labels_that_an_earlier_release_contributed_may_be_on_any_branch_of_the_log` | `test_labels_that_an_earlier_release_contributed_can_be_deleted` | A migration converts both formats. The test also checks the ledger and the order. |
| `test_withdrawn_labels_stop_counting_as_learned_until_steps_have_followed`, entries without steps | `test_entries_without_steps_or_surveys_restore_no_deleted_labels` | The ledger replaces `valid_evidence`. Relabelled labels return at the speed of new ones, so the test waits 30 steps, not 17. |
| `test_withdrawn_labels_restart_the_schedule_once_and_anchor_nothing`, the repeated survey | `test_survey_that_is_lost_or_repeated_restarts_the_schedule_once` | `Progress` no longer reads surveys of deletions. |
| `test_withdrawal_does_not_release_the_anchor_of_absent_holders` | `test_deletion_of_under_a_fifth_of_the_labels_does_not_release_...`, `test_large_deletion_releases_the_anchor_...` | The rule changed: a large deletion wins over absent holders. |
| `test_entry_outranks_all_its_ancestors_through_deletions_and_elections` | the same, under the records of that entry's chain | An order now depends on the known records, and a chain's entries carry them. |
| `test_relabelling_is_counted_once_...`, a weight within 5% | the same, with an exact count | Records have counts. |
| `log/test_migration.py` | `tests/compatibility/test_first_logs.py` | The module moved. |
| `test_upgraded_held_out_rows.py`, `test_upgraded_scores.py`, and two tests of `test_upgraded_deletions.py`: a wider margin covers trained rows; a node with 80 deletions keeps 144 scored rows | `tests/migrations/test_held_out.py` | No row that may have trained is scored at all, also in the two cases that were expected failures. A node with unknown history has no score until new rows arrive; one with known history keeps exactly its rows. |
| `test_deletion_holds_out_no_row_that_has_trained`, `test_score_of_a_bulk_load_predicts_new_data_also_after_a_restart`, `score_after_exchange` | The same, with the store's `sequences` and the held-out record | Rows are identified by sequence, and the state has left the model's arrays. Limits and seeds are unchanged. |
| `test_encoder_inputs.py`, `test_encoder_that_needs_raw_readings_gets_them`, `test_later_branch_that_needs_raw_readings_gets_them`: a probe chooses raw or normalised readings | `tests/model/test_declarations.py`, `tests/migrations/test_declarations.py`, `test_node_without_a_stored_model_gets_the_documented_readings` | The same encoders need no declaration, are recognised, or get their declaration supplied; the two expected failures now pass. Narrower: Fourier features of `x / 500` are an expected failure, `x + 10 x^3` and `diff / 50` count as dependent, the FFT case has no factor of 10, and no gain is chosen for a centred trace. |
| `test_logarithm_encoders.py`: a node chooses and keeps a logarithm's unit | `test_encoder_learns_from_powers_far_from_one` with the same data and limit, `test_neither_zeros_nor_peaks_nor_earlier_readings_change_the_declared_scale` | The unit is declared. The encoder is refused without it, and gets exactly the scaled readings with it. |
| `test_encoder_of_an_earlier_fleet_keeps_the_raw_readings_that_it_was_trained_on` | `tests/cli/test_upgrade.py` | The choice comes from the stored model, and is checked in memory and in the files. |
| `test_reshaped_buffers.py`, `test_earlier_layouts.py` | `tests/migrations/test_encoders.py` | The same assertions, through the migration. The case of a layout that no release wrote is gone. |
| `test_linear_powers_that_release_0_3_0_took_need_no_unit`, `test_rewritten_fleet_file_has_no_key_that_release_0_3_0_refuses` | `test_positive_decibels_are_not_read_as_linear_powers`, no longer an expected failure | Every fleet refuses powers of unknown unit, and format 5 is not meant for 0.3.0. |
| `test_pin_from_a_legacy_file_is_stored_after_a_failed_first_commit` | `test_pin_from_a_file_is_stored_after_a_failed_first_commit` | The driver now stores converted records, so the test runs it, on a store of 0.2.0. |

The change-point filter, in `tests/tasks`:

| old test | new test | why |
| --- | --- | --- |
| `test_one_new_label_is_enough_only_with_a_report_...`, `test_neighbor_with_a_rotation_corroborates_one_new_label`, `test_three_of_the_first_five_seeds_...`, `test_three_outliers_of_a_neighbor_and_one_own_...`, `test_next_label_undoes_the_turn_...`; the scripts `restart_discards_antenna_correction` and `retained_model_ignores_rotation_report` | The same tests with two labels and the same limits; `test_reported_turn_outlasts_a_restart`; the second script with `--label-count 2` | The rule changed: one label after a report must rotate nothing. `test_outlier_after_a_neighbors_true_turn_moves_no_label` now passes and has more cases. |
| `test_random_new_labels_do_not_replace_the_older_ones`, `count_corrections_of_random_labels`: no label changes | The older labels stay, except within 20 or 10 rows of the random ones. The first test also bounds the score. | Random labels are now replaced, and an outlier just before them cannot be told from them. |
| `test_four_random_arrivals_are_never_a_turn`, an expected failure of the estimator | The same seeds through `correct_labels`, passing | The task has two stages. |
| `measure_correction` and `test_change_of_another_kind_...`, on regression targets; `test_readings_tell_random_labels_...` | The same phases and limits on beam labels. No label outside the obstacle may move. | The residual head and `randomness.py` are deleted. |
| `test_held_out_rows_that_the_encoder_fits_worse_...`: the control that such rows are a change if they have trained | Removed; the assertion for held-out rows stays | Labels that only the features fail to predict are never replaced. |
| `test_reported_turn_outlasts_a_restart` | Its samples have `sequences` | Rows are found by their sequence after a restart, as a store provides it. |
| `test_idle_scenes_beside_events_keep_the_budget` | `test_idle_scenes_that_hold_all_label_variance_earn_no_budget`, `test_idle_scenes_beside_rows_with_varied_labels_keep_the_budget` | It required the leak: an unlimited budget for a gradient that three scenes carry. The expected failure beside it now passes. |
| `test_stored_model_serves_until_a_rollout_replaces_its_layout`: the stored model serves alone after 3 rounds | The same test: it serves alone at first, and no commit of those rounds loses 2 points | The mixture rightly gives its weight to the new encoder by round 3, which scores 90.5 against 90.0. |


[The mixture](mixture.md), in `tests/node` and `tests/mixture`:

| old test | new test | why |
| --- | --- | --- |
| `test_selection.py`, `test_gain_pool.py`, `test_gain_margins.py`, `test_rollout_evidence.py` | `tests/mixture` | The modules are replaced. The cases of comparisons, keys, relays, validation, promotion and outdated disks carry over. Narrower: a pooled gain has no margin, so nothing checks that one excludes a loss of 2 points; arrivals alone and another node's added sensor end no rollout; a restart with an outdated disk shortens a rollout also on a node that has served in it. |
| `test_small_node_does_not_follow_its_neighbours_...`, an expected failure on two rows | `test_node_that_is_much_worse_on_its_own_rows_does_not_follow_...`, on six rows | Two rows still cannot overrule the neighbours, and no test shows that now. |
| `test_ensemble.py`, `test_member_backup.py`, `test_member_origins.py`, `test_retained_withdrawals.py` | `test_slots.py`, `test_slot_backup.py`, `test_slot_origins.py`, `test_frozen_model.py` | The same assertions, with the weights held at their priors where a test needs both slots. A large node may now have slots. A rollout keeps one snapshot, since the replaced model takes the other slot. |
| `test_member_timing.py`: immediate replacements and limits of evidence | `test_slot_timing.py` | Those rules are gone. Models from before a retraining leave whatever their evidence. |
| `test_loser_blends_with_its_branch_...`, `test_switch_from_local_to_shared_...`, `test_node_that_is_much_worse_in_the_mesh_...`: the blend ends after 10 rounds | The same, without that end | The rule changed: the earlier model stays until the new one is clearly better. The encoders must be in sync, and the limits on scores are unchanged. |
| The source `shared+retained` of `conftest.py`; `test_local_replaces_a_lost_branch_...` | `lost_branch`; `test_local_joins_a_lost_branch_...`, which also bounds the score | An untrained winner has no weight. |
| `test_every_fitted_candidate_gets_the_rotation_reports`, a lost branch in every round | The same, for a new row | A slot is refitted only when the rows or their correction change. |
| Patches of `compare_candidates` | `fix_comparisons`, which also sets the residuals | The weights read residuals. |
| `test_substitute_returns_to_its_own_weights_if_they_score_better` | Removed | No copy trains beside a fetched encoder. The node's `local` model remains. |
| `test_new_samples_compare_the_models_too`, 100 pooled rows on each node | The same gain on each node, and 100 rows in total | `arrival_gain` is not pooled. |
| `test_swap_of_one_sensor_...`: `retained` alone | `retained` among the sources | The new model has a sensor that the replaced one lacks, and is better at once. |
| `test_model_with_sketches_of_deleted_samples_is_not_exported[False]` | `test_stopped_node_is_exported_after_a_deletion_without_the_deleted_samples` | The export is refitted, and must hold exactly the sketches of the running node. |

Hubs and blackouts:

| old test | new test | why |
| --- | --- | --- |
| `test_leaves_of_a_hub_catch_up_within_the_bound[16-14-0]`, an expected failure; the `reconvergence` checker's bound | `test_hub_whose_snapshots_exceed_the_usual_bound_heals_within_four_fifths_of_its_own` | **The bound is larger** where one node alone connects more than five healed parts. [The arithmetic](bugs/hub-heal-exceeds-bound.md#the-bound-of-a-hub) shows that the old one cannot hold there. |
| `test_fleet_that_starts_together_is_in_sync_before_the_timeout`, `test_fleet_that_restarts_without_one_node_is_in_sync_after_the_timeout` | the same, with the same deadlines for being in sync | Intact disks must now be ready within 3 rounds, so their first model is not yet in sync. |

## 0.5.0, second review

An independent model, which wrote none of the changes, read every changed or deleted test, checker and expected failure from 0ad7d9cd to e90592a8, and `guarantees.md`.
It ran only the cases for which it gives a result. The tests found all four bugs that it planted: an early answer of a new node with a small encoder, a higher
weight decay, a mixed member with fewer targets, and a late change of the boot id.
Changes in the authors' two lists below that these tables do not name are as strict,
or follow a changed rule and are as strict under it. Nobody has checked the tests that it added.

### Bugs that were closed as limits

| bug | verdict | reason |
| --- | --- | --- |
| [A missed revocation](bugs/uninformed-node-accepts-revoked-key.md) | A limit | The inputs are equal, and the test compares them. Keys that expire would stop cut-off nodes, or need an authority that is online. |
| [A relabelling on a failing disk](bugs/relabelling-outlasts-disk.md) | A limit | Both the erasure and a rollback need a write. The status 202 says what happened. |
| [The export of a pinned model](bugs/export-waits-for-refit.md) | A limit | A model that holds deleted readings cannot be exported both exactly and without them. |
| [Ragged CSV rows](bugs/none-column-refuses-csv.md) | A limit | A short row is ambiguous. The refusal names the line and loses nothing. |
| [Slow jobs](bugs/jobs-outlast-short-rounds.md#reopened) | Reopened in part | A heal needs CPU time. The first answer after a kill inside a commit does not need a job, and took 3 rounds. |
| [Fast clocks](bugs/fast-clocks-move-round.md#reopened) | Reopened | It follows from ordering updates by mesh time. |
| [Worse than alone](bugs/worse-than-alone.md#reopened) | Reopened | The argument holds only for a held-out tenth, and for `shared` as the default. |
| [Following the neighbours](bugs/small-node-follows-neighbours.md#reopened) | Reopened | The argument explains a few points, not 28. |
| [Beam indices](bugs/index-labels-need-six.md#reopened) | Reopened | It has no argument, and its test is still an expected failure. |
| [A hub's heal](bugs/hub-heal-exceeds-bound.md#reopened), marked as fixed | Reopened | Sixteen snapshots cannot fit in 24 rounds. Those of 8 to 12 leaves could, and the bound was raised for them too. |

The three bugs that are given up remain known issues, which is right.

### Weaker since the first review

| check | change | evidence |
| --- | --- | --- |
| `reconvergence` at a hub | 38 to 77 rounds, from 23 or 24 in 0.4.0. | A known issue again. The test of 16 leaves is stricter than at the first review: 48 rounds, from 67. |
| `test_round_that_a_lone_node_committed_with_a_fast_clock_...` | It no longer requires `encoders_in_sync`. | The flag is false 108 rounds after the heal. [A new known issue](bugs/fork-loser-reports-no-sync.md). |
| `test_joining.py` (not listed) | A larger encoder, with 30 rounds to catch up, from 10 and 12. | A new node serves early only in such a fleet. Others wait, as in 0.4.0. |
| `test_correlated_rows_move_the_weights_less_...` | One target, from four. | With four, the weights differ by 0.057, against a limit of 0.1. That follows the new rule, which has its own test. |
| `test_wrong_model_in_a_single_round_is_found` | The planted bug is larger. | No test shows that the checker finds one wrong member of a mixture. |
| `test_requests_wait_for_each_other_only_...` | It sets the interval itself. | No test derives it from the trainer's wait for a core. A supervised server uses none. |
| `test_correction_erases_the_sketches_in_saved_models` | An interrupted erasure may end after the node is ready. | That correction was never acknowledged. |
| Promise 1 (not listed) | Damaged values of a sample are found when they are read, not at the start. | The guarantee says so. |

### Restored in the second review

| check | now |
| --- | --- |
| A wiped node with a small encoder catches up within 12 rounds | It passes in `test_joining.py`, and also covers a new node. |
| The limit on the weight decay, whose test was deleted before the limit was raised again (not listed) | It passes in `test_outer.py`. |
| The fast pair, the fork loser's flag, and the first answer during a slow job | Strict expected failures. |

The five expected failures that 543c2c4a and b6f90eec added to `tests/node`, and that of seed 995, are gone, and their assertions are back.
Not reviewed: added tests other than replacements, the simulator's `publisher.py`, the benchmarks and the references.

### The authors' list of changes after the first review

| test | change |
| --- | --- |
| `worse-than-alone`, `small-node-follows-neighbours` | **Closed as limits,** by "What a few labels cannot show" in docs/guarantees.md and `test_few_rows.py`. The first keeps its expected failure. The argument covers rules that compare on held-out rows. |
| `export-waits-for-refit` | **Closed as a limit** in docs/reference/models.md: a pinned model cannot be both exact and free of deleted samples. |
| `test_correlated_rows_move_the_weights_less_...` | One target in place of four, since each now counts as an observation. The limits are unchanged. |
| `test_round_that_a_lone_node_committed_with_a_fast_clock_...` | **Narrower:** the fork's loser must serve a log that is in sync, but may keep its branch beside it. A fork that is lost in a catch-up now freezes the branch, which has 4 to 7% less error here. |
| `test_node_with_two_rows_does_not_follow_...`, an expected failure since 0.4.0 | Removed: two rows are no evidence. `test_rollout_limits.py` has no expected failure left. |
| `test_switch_from_local_to_shared_...` | It expects the end of the mixture again, as in 0.4.0. |
| `test_wrong_model_in_a_single_round_is_found` | The planted bug also reverses the members' weights, and removes the kernel heads. |
| `test_linked_node_learns_a_class_that_arrives_later` | A member with half of the weight replaces the blend. |
| `test_record_depends_on_the_seed_and_not_on_the_worker_count` | The new table of file bytes may be empty. |
| Seed 90517; `test_small_node_scores_as_well_as_without_its_neighbours_mistake` | No longer expected failures. Their bugs stay open. |

### The authors' list of replaced tests

| old test | new test | why |
| --- | --- | --- |
| `test_every_side_of_every_matrix_gets_noise_at_the_snr` | The same, with one SNR for all sides | Output sides had four times the SNR, and leaked. |
| `test_samples_that_arrive_one_by_one_earn_no_more_than_all_at_once` | `..._earn_a_third_of_the_budget_of_all_at_once` | The whole budget revealed a stream's oldest samples. |
| `model/test_acceleration.py`; the batcher tests of `test_http_api.py` and `test_server.py` | `model/test_compiler.py`; `runtime/test_batching.py` | The trainer compiles programs ahead of requests. Tolerances and limits are unchanged, and `test_answer_paths.py` now also asserts which encoders get a program. |
| `test_new_model_is_loaded_ahead_for_each_format_of_a_busy_node`, `test_rare_format_gets_no_program` | `test_signature_is_demanded_once_it_is_frequent_and_until_an_interval_has_no_pass` | The server reports its frequent formats, and repeats no request. |
| `test_idle_timeout_spares_a_request_in_progress` on `PUT /v1/peers` | The same on `POST /v2/repository/index` | Its server has no trainer. |
| `test_correction_erases_the_sketches_in_saved_models` waited for `is_ready` after a restart | It waits for the first commit | A restart within the stored round is ready at once, while the erasure resumes in the background. The status used to arrive later only by chance. |
| The audit's pause and full disk, on one process id | The same on the node's three processes | A node has children. |
| The arithmetic in `test_hub_whose_snapshots_cannot_fit_...` | It also counts the headers of the new entries. | Without them its margin was under 1%, and depended on the snapshot's compression. The heal's limit is unchanged. |
| `test_only_the_near_ends_of_a_line_pull_...` | `test_no_node_of_a_line_pulls_and_each_gets_one_copy` | Leaves now get pushes too. |
| `test_sequencer_role_moves_only_where_...`: 24 nodes, rounds of 1.5 s | 48 nodes, rounds of 0.6 s, random updates | Most holders of the old line are no longer beyond the horizon. |
| Four tests of supplied declarations in `migrations/test_declarations.py`; `test_upgrade_writes_the_declarations_that_a_new_fleet_lacks` | `model/test_required_declarations.py`; `test_new_fleet_is_refused_until_it_has_its_declarations`. Two cases of `test_answer_paths.py` declare their zero weights. | No probe chooses for a fleet of format 5. Each case is refused with its key. |
| The reproduction `equal_rows_of_two_files_are_merged` | `test_daily_files_of_a_discrete_sensor_are_refused_whole_and_then_stored_whole` | Equal readings in a second file need `--equal-rows`. |
| `test_relabelling_whose_erasure_fails_has_changed_nothing`, an expected failure | `test_relabelling_gets_202_until_its_erasure_succeeds` | A failed disk allows no rollback. The status now tells the two cases apart. |
| `test_distribution.py`, with blocks of 17,600 bytes | The same, with 16 times as many blocks of 1,110 | A block is one datagram. The file's size and the limit of 1.1 times the missing bytes are unchanged. |
| `test_node_that_was_down_during_a_revocation_refuses_the_key`, an expected failure | `test_node_cannot_tell_that_it_missed_a_revocation_...` | **A known issue becomes a limit.** Check [the argument](../docs/guarantees.md#what-a-cut-off-node-cannot-know). The test shows equal inputs, and bounds the recovery. |
| `test_fast_pair_that_boots_cut_off_does_not_move_the_fleets_time` and the `cut off` case of `test_reset_clock_does_not_spread_...`, expected failures | `test_fleet_steps_to_the_time_of_a_fast_pair_...`, `test_reset_clock_spreads_a_fast_time_only_if_...` | **A known issue becomes a limit,** in the same section. The argument needs updates to be ordered by mesh time. A protocol with other sequence numbers could let the larger side's time win. |
| `test_restarted_node_answers_within_a_round_whatever_its_first_job_takes[1.5]`, an expected failure | It passes, also with 10 rounds. | The rest of `bug-jobs-outlast-short-rounds`, late commits and heals without enough CPU, is closed as a limit. So is `bug-relabelling-outlasts-disk`. |
| `test_node_takes_a_new_boot_id_before_its_counter_ends` read the counters | It counts the datagrams of each boot id, with the same limit | A bare introduction has the time in that field, and needs no nonce. |
| The `reconvergence` bound at a hub of 16 leaves: 84 rounds, and 67 in its test | 77, and 48 in `test_hub_whose_snapshots_cannot_fit_the_usual_bound_heals_within_twice_that` | **Still weaker than the 24 of 0.4.0,** which [the bytes rule out](bugs/hub-heal-exceeds-bound.md#the-bound-of-a-hub). The test asserts that arithmetic. |
| `test_recurring_outages_shorten_the_steps_of_a_long_log` | The same, with `converged_averaging_rate=0` | Both of its fleets would have converged, and not move at all, by round 100. |
| `test_private_encoder_never_reaches_the_peer_...`: within 0.1 of the weights served when the peer arrived | Equal to those of a lone twin after that round | At phase 0.01 the round was still running, so the old limit measured one step of the lone node, now 0.1005. |

## 0.5.0, third review

A model that wrote none of the code read every change to an existing test or checker after e90592a8, and the tests that the first two reviews added.
Those added tests assert what their names say. It also read the simulator's `publisher.py`, and found no changed limit in a benchmark or a scenario since 20a7c9b.
It did not review the references or the other added tests, and nobody has checked its own changes.

### Known issues that were closed without a fix

| issue | verdict | reason |
| --- | --- | --- |
| [A fork loser's flag](bugs/fork-loser-reports-no-sync.md) | Intended | The flag says that only the shared encoders answer, and a lost branch with a weight is not those. Making it true beside such a branch was refused, since that was [a bug of 0.4.0](bugs/sync-flag-ignores-earlier-models.md). Tests show equal entries, and a true flag from the round in which the weight is 0. |
| [Slow jobs](bugs/jobs-outlast-short-rounds.md) | A limit | No system meets a deadline for arbitrary work on a given CPU. A test bounds the delay by two jobs. The late first answer, which the second review reopened, is fixed. |

No argument forces any of the known issues that remain, or forces a loss of its measured size. In `export`, only calls of NumPy cannot be avoided.

### Changed tests

| check | verdict |
| --- | --- |
| Seed 34 of `test_no_node_falls_below_its_best_...`, an expected failure that was not strict | **Tightened.** The mark hid any failure, even a lost sample. Only one named node's loss of under 4 points is now expected. It lost 2.1 to 2.9, against a limit of 2. Seed 62033 must pass, which is stricter than in 0.4.0. |
| `test_gain_is_near_zero_...` allows `retained` beside `shared` | **Restored.** It hid a regression, which is now fixed: a lone node without any fault kept an old `local` model with 71% of the weight, and so a false `encoders_in_sync`. The limits on the gain now also apply to the served mixture. |
| `test_node_that_is_much_worse_in_the_mesh_...` allowed a further source beside `local` | **Restored.** |
| The bound of a hub | **Still weaker than in 0.4.0,** as the second review found. The test's arithmetic for 16 leaves holds, and those of 6 to 8 leaves keep the usual bound. |
| `test_round_that_a_lone_node_committed_with_a_fast_clock_...` | As strict under the mixture's rule, together with the two tests of a fork loser's flag. |
| `test_node_that_was_killed_inside_a_commit_...` | Stricter. It passes, and also checks the round, the arrays and a second kill. |
| `test_samples_beyond_the_limit_...` | As strict. The refusal is unchanged, and a request may now wait instead. |
| `test_filter_removes_most_noise_...` | **Narrower,** with the filter. Smooth readings without sensor noise must now pass unfiltered. The limit of 0.4 is on a normalised error, from an SNR of 0.3 in place of 0.1, and the gain has no upper limit of its own. It checks accuracy, not privacy. |
| `test_large_fleet_has_smaller_entries_...` | As strict under a changed rule. |
| `test_sequencer_role_moves_only_where_...`: one handover, from two or more | As strict under a changed rule. The count is exact, and the successor must still be central. |
| `availability` and `progress` in the audit, while only a trainer or server is down | **Narrowed on review.** They first excused any refused `/v1` request until the next trainer. Only a request in flight at the kill, a client's timeout, and the documented 503 after a deletion remain, each with a planted case. |
| `test_supervisor.py` waits for a second model before it stops the trainer | **Narrower,** as `serving.md` states: for about a second after a node gets ready, its answers need the trainer. It answered 503 in that time before. |
| `budget` in the audit adds `file_budget_bytes` during a transfer | Wider than the promise, which has two separate limits. The testbed's checker separates them. |
| `audit operate` supplies lost feedback again | As strict. It records the listing first, and `lost_feedback` checks every listing. |

### Outside reproductions that were changed

These were read, and not run again.

| reproductions | change | verdict |
| --- | --- | --- |
| `moved_directory_breaks_pin`, `pin_fails_after_rollout_cleanup`, `in_place_encoder_corrupts_fp32_answers` | They declare `pretrained_modules` or `normalization`. | As strict. The changelog has that step, and their bugs have tests. |
| `fbgemm_removed`, `trace_code_head_sensor` | `Predictor` takes no executor. | As strict. No code uses FBGEMM. No test changes a code head's sensor, but one requires a check of every reused program. |
| `change_discards_blend` | It no longer waits for a mixture, since its node selects `local`. | **It no longer reaches its case.** The `lost_branch` cases of `test_no_answer_is_worse_after_a_change_...` do. |
| `small_correction_skipped` | None. It fails, since a deleted id stays deleted. | Intended, and in the changelog. `test_sample_identity.py` covers its cause, a comparison in float32. |
| `restart_discards_antenna_correction`, `retained_model_ignores_rotation_report` | Two labels after a report, from one. A test replaces the first. | As strict under the changed rule. |

### The checks that became weaker in 0.4.0

These are all 18 rows of the two lists above, [since 0.3.0](#checks-that-are-more-lenient) and [since 22344a2](#checks-that-are-more-lenient-1).

| checks | now |
| --- | --- |
| The median of `test_neighbor_with_a_rotation_...` | It passes without a mark, but with two labels in place of one. 14 of 15 seeds score 66 to 83, and one 21. |
| The uncentred logarithms; linear powers under 0.3.0; `test_ambiguous_rows.py`; the replaced end and the inserted class; `test_full_disk.py`; `test_substitute.py` | None is an expected failure any more. Declarations, sample keys and slots replace their mechanisms, and the first review covers those tests. |
| Eleven repeated integers; a report from 3 labels; `front*,rear*` on `_angle` and `_range` | **Still weaker.** The originals were run, and fail: 33 rows train in place of 11, no report is sent, and the file is refused. Each input has two meanings, and the lists above give the bug that the original's choice caused. |
| 256 repeats of a reading | **Still weaker,** and a known issue with the original as an expected failure. |
| The flag beside an earlier model | Unchanged. `test_slot_origins.py` requires a false flag beside every model that is not from the node's branch. |
| The checkers' exemptions for a node that stays down, slow clocks before the epoch, a wiped peer and a full disk; the two files that survive a simulated wipe | Unchanged. Each matches the manual, and `test_absent_nodes.py` shows that the first, second and fourth do not turn their check off. No schedule loses a whole machine. |

## 0.5.0, fourth review

A model that wrote none of the code read the third review's own changes, and every change to `tests/`, `audit/` and `testbed/` from a50f9c32 to fa179fed.
For 13 of those commits it ran the added tests on the source from before the fix. Each commit has a test that fails there. It only read the others.

### Known issues that were proposed as limits

| issue | verdict | reason |
| --- | --- | --- |
| [Export](bugs/export-needs-tensor-code.md) | A limit | No self-contained file holds arbitrary Python. `test_export_requirements.py` shows that PyTorch alone also refuses each remaining kind. One kind failed that condition, and was fixed. |
| [Following the neighbours](bugs/small-node-follows-neighbours.md) | Accepted, then reopened | The argument on few labels covers a few points. The review accepted six runs in which the large loss after a wipe did not recur, although no code had changed. With a smaller neighbour, it then reproduced losses of 14 and 23 points. |
| [A hub's heal](bugs/hub-heal-exceeds-bound.md) | A limit in part | No bound is independent of the number of leaves. But 12 leaves take 27 to 38 rounds where their snapshots need 16 to 18, and the usual 24 is not ruled out. |
| [Fast clocks](bugs/fast-clocks-move-round.md) | Refused | A lone fast node also never reports an earlier round, and rejoins without moving the fleet. Only the stamps of the updates force the step. |
| [256 repeats](bugs/only-some-repeats-train.md) | Refused | A version without the cap was built. The cap cost no accuracy there, but a label rarer than 1/512 can round to 0. |
| [Beam indices](bugs/index-labels-need-six.md), without `is_numbered_by_angle` | Refused | The test's line and grid are equal only for chosen labels: about 1 in 8 sets of three, and 1 in 64 of six. The default corrects 0 and 4 of 60 turns. |

### Changed tests and checkers

| check | verdict |
| --- | --- |
| The third review's seed 34, `test_gain_is_near_zero_...`, `test_node_that_is_much_worse_in_the_mesh_...` and `is_excused_by_process` | Each is stricter than what it replaced. |
| `availability` exempts a start on a full disk whose checkpoint is below a reported round | **More lenient, and right.** This, and no fix, makes seed 950249 pass. An answer would violate `rollback`, as a test shows, and the guarantees prescribe 503. A copy of the last round, and an old copy once space is free, are still checked. |
| The bound of a hub: 67 rounds for 16 leaves, from 77 | Stricter at the default budget, but **still weaker than in 0.4.0.** It is up to 3% wider than before with one sensor at 160,000 bytes, and wider at `max_stale_rounds = 1`. `test_congested_hub.py` runs the protocol without training. |
| `test_index_labels_correct_a_reported_turn[3]`, an expected failure | **Narrower.** It passes only with the declaration, and asserts no shift without it. |
| `test_endless_backlog_defers_no_early_step_...` counts rounds, not entries | Stricter, since it also sees a skipped round. |
| `GuardedLookup` is exported; `test_division_before_a_bounded_function_...` has no mark | Stricter. |
| `test_trace_names_the_holder_...` patches `verify_delta`; `test_outliers.py` selects its reference rows | As strict. They follow the product's calls, with the same assertions. |
| `test_restarted_trainer_changes_the_outputs_...` gives both trainers the same random draws | As strict. The original fails with a ratio of 2.1, but a trainer that was not restarted changes as much under those draws. A planted loss of the stepped weights gives 45 or more, against the limit of 1.5. fa179fed removes the input noise that caused this, with its tests, and restores the original. |
| The `lossless` reference imports its log from the product | The same arithmetic. |
| The reproductions `idle_node_exceeds_write_target`, `start_and_deletion_read_whole_store` and `fast_ingest_ignores_buffer_limit` | **They read only the supervisor's counters,** so only a run with `SHEAFMESH_SINGLE_PROCESS=1` counts. Their authors report that this passes; the review did not repeat it. `benchmarks/node_resources.py` measures the first over all processes, without a limit. `test_start_and_deletion_read_a_small_part_of_large_samples` and `test_job_does_not_keep_the_batches_...` cover causes of the others. No test limits a real node's RSS. |

A faster ridge fit, b5650b2b, changed the outcome of `test_disk_that_is_restored_with_its_clock_...` and of tests in `test_few_labels.py`.
A narrower assertion for the first was refused, and 48ebe7ee restores the arithmetic. Those tests therefore depend on rounding, and may fail on another CPU.

## Changes since 48160976

A model that wrote none of the code read every changed or removed line of `tests/`, `audit/`, `benchmarks/` and `testbed/`. No test file was deleted.
Changes that only add a case or follow a new signature are not listed.

### More lenient

| check | was the original wrong? | verdict |
| --- | --- | --- |
| A reported rotation: four labels, from two sweeps or three indices. `test_drift.py`, `test_drift_durability.py`, `test_drift_filter.py`, `test_index_labels_after_report.py`, `test_outlier_after_report.py` | It required [the bug](bugs/outliers-after-report-rotate-labels.md): two outliers are the same input. | **Weaker, as the cost of that fix,** and so are promises C92 and I116. The originals for sweeps and indices were run: they pass at 48160976, and fail now. The other limits are unchanged. Two unrelated outliers may now turn 0 of 40 sites, from 16. |
| `test_one_best_beam_for_all_new_rows_...`, `test_receiver_that_works_again_...` | They required [the bug](bugs/stuck-receiver-replaces-labels.md): a stuck receiver is the same input. | **The opposite assertion,** on exact labels. C93's obstacle from 56 observations is gone. [The cost](drift-filter.md#abstaining) is 92 to 27 points after 64 such labels. |
| `test_round_with_an_estimate_...`: 17 of 20 histories, from one | Yes. Its one history was at the threshold. | Wider for that history, and stricter overall. All 20 must pass with 20 labels, and the count of encodings is checked 40 times. |
| `test_disk_that_is_restored_with_its_clock_...` | Yes. The flag is false while a lost branch has a weight, as the manual says. | **Narrower:** nothing bounds when the flag becomes true. It gains the log's position, and a flag that equals the sources. The fourth review refused a narrower assertion, but the original fails under 6 of 12 perturbations. |
| `test_members_return_to_a_wiped_node_...` | Yes. A later switch from `local` may take a slot. | It allows only that replacement, and checks every round after the return, not the last alone. |
| Two comparisons in `test_model_routes.py`: 1e-4 of the largest score, from 1e-5 | Yes. The server accepts a program at 1e-4, and one run gave 1.1e-5. | **Up to ten times wider.** The originals pass here, but were not restored, since they depend on rounding. The served scores must still be bit-identical across the kill. |
| `test_new_samples_compare_the_models_too`: no kernel heads, and 30 samples a round, from 10 | It required [the bug](bugs/narrow-encoder-displaces-readings.md), that a narrow encoder costs its node points. It was run, and fails. | The higher rate had made its row count three times easier. **Tightened** to 300 rows, which passes under three perturbations. It no longer covers a model with kernel heads. |
| `wait_for_programs` in `test_supervisor.py` accepts a null round after a reported one | No | It is a helper, and asserts nothing. It follows a **wider exception of I103:** the round is also null while a first model is published. |
| `test_row_with_a_maximum_of_one_...` needs a marker | It required the bug: that row is also a linear label. | As strict under a changed rule. A file that was accepted is now refused, and two cases check that. |
| The two tests of a guessed scaling in `test_encoders.py` | They required the guess, which was the bug. | As strict under a changed rule: 10 modules are refused, and 3 are evident. The module decides fewer cases than I112 had. |
| `fleet_upgrade` expects a client of 0.4.0 to be refused rows without ids | No | It follows the new status 410, which needs that client's upgrade. |

### As strict

| check | was the original wrong? | verdict |
| --- | --- | --- |
| `test_head_takes_a_history_only_of_correlated_rows` | It required the loss of earlier classes. | Stricter: the same data, and the exact share of both cases. |
| `(LOCAL, Comparison())` in `test_comparison.py` | It required dropping `local` without evidence. | The opposite outcome. `test_missing_evidence.py` keeps the original's for a log that was weaker. |
| `(30, 0.99)` in `test_lost_branch_with_a_weight_leaves_...` | It required the early drop, against C47. | Stricter for the promise. A new case at 0.95 must leave. |
| `test_rollback_withdraws_better_encoders_...` states the withdrawal | No | The same assertion. `test_undone_changes.py` and `test_change_sequences.py` cover its inference. |
| `test_sections_cross_five_hops_...`: 1,000 labels, from 400 | It passed through the bug, a section of one site. | The same assertions, with three contributing sites. |
| The two tests of `limit_status` | Two expectations were the bug: a null round and a false `is_ready` beside a model that answers. | `test_status_describes_the_model_that_answers` has all five cases, and two more. |
| `test_first_model_is_published_before_...` | It had a race. | The same assertions. |
| `test_status_scores_the_served_model_in_every_round_...` | Its precondition depended on rounding. | The same assertion. A checked round must now have a mixture, which is stricter. |
| `test_fork_loser_answers_in_sync_...`: three seeds, from one | Yes. Its precondition depended on rounding: with those AVX2 settings, the first seed's flag is true from the start. | As strict. The flag's rule and the last five rounds are checked for each seed, and one must start false. Five of six runs did. An added seed without any checked round could pass, but each run had 28. |
| `test_interrupted_reordering_...` | It required the start to fail, which was the bug. | The first write must raise the same error. |
| "raw readings were chosen" in `test_upgrade.py` | No release chose raw readings for its input. | The same expectation on readings for which they did. Its old input is a new case. |
| `test_inventory_as_users_save_it_...` removes `is_recreated` | No | Every other byte is still compared. |
| The changelog's first heading may be `Unreleased` | No | The first release must still be the package's version. |
| `NAMES_WITHOUT_PROGRAM` loses two tasks; `(20, 40, 0.4)` loses its mark | They recorded bugs. | Stricter. |
| `checkers/reconvergence.py`, `report/expectations.py` | No | Only messages changed. The verdicts have the same conditions. |
| `simulator/publisher.py` | It built manifests by its own rules. | Stricter. It uses the operator's transitions, and also checks undos and second canaries. |

### Tests that were added and then changed

| check | was the first version wrong? | verdict |
| --- | --- | --- |
| The model of `test_random_commands_replace_a_served_encoder_...` | Yes. It stacked a canary on the one that it replaced, as the product wrongly did. | A node may now still serve a replaced canary, as the manual says. The seeds are unchanged, and a node outside the group is checked too. |
| `list_restored_rounds` looks for the point at every holder | Yes, once the sequencer waits for a holder that has it. | As strict. The point must be an ancestor of the winner's head. |
| The stub of `test_file_holds_no_withdrawn_label` | No | It follows a new signature, with the same assertions. |

### Expected failures

The 31 tests that gained a mark up to 3c68e5aa were run with `--runxfail`. Each fails on its bug's own symptom, and none in its setup.

| test | caveat |
| --- | --- |
| `test_unlinked_node_with_a_narrow_encoder_keeps_its_best_score` | Its margin is the least: 2.2 to 2.8 points against 2, so it tries up to eight seeds. Its cause is undiagnosed, and may differ from that of its journal file. |
| `test_new_fleet_with_streamed_labels_...` | It closes 72% against 90%. It trains in a subprocess, which `--perturb-weights` does not reach. |

No test refers to an outside reproduction. A comparison of the added lines with those scripts found at most seven equal ones in a file, such as signatures and seeds.
`test_random_upgrades.py` is skipped in a checkout that lacks the earlier releases' commits.

## Changes since 69bdb979

Another model that wrote none of the fixes read every changed or removed line of `tests/`, `audit/`, the testbed's checkers and `guarantees.md`.
Expected failures that only lost their marks are not listed. Nobody has checked the tests that it changed or added.

### Weaker, as the cost of a fix

| check | change | verdict |
| --- | --- | --- |
| `test_encoder_unlearns_deleted_labels_...` | The returning site must score 65 at round 105, not 80. | The cost of [the movement limit](bugs/copies-disagree-at-bound.md). No promise bounds that time, so the original is no expected failure. It scores 56 to 64 at round 80, where the review added a limit of 45. The limits on unlearning apply at both rounds. |
| `test_readings_train_again_when_their_unit_returns[1-30]`, `test_world_coordinates_that_move_...` | Removed. | They required the bug: a second road is the same input as a new origin. `test_second_road.py` asserts the opposite, and requires 70 to 75 points where the new origin alone gives 86. The limit of 5 points stays for the offset of 30 with 200 rows. [The cost](bugs/new-classes-count-as-new-unit.md#cost) is up to 37 points with few labels. |
| A moved file without `--equal-rows`, a new recording that repeats corrected rows, and one case of `test_new_log_grows_...`, in `test_corrections.py` | A refusal, where the file was stored. | Each input has two meanings. The tests require an unchanged store, and exact rows after the remedy. |
| `test_copied_config.py`, `audit/fleet.py` | Offline commands pass `--installed`. | The refusal without it is asserted too. |
| `test_switch_from_local_to_shared_...` | It has the one draw and the exact sequence of 48160976 again, but a validation file from the switch on. | Stricter than four draws of which one had to pass. Unlike the original, it does not show that held-out rows alone end the mixture. |
| `test_wiped_node_rebuilds_the_stepped_weights_...`, a new test | Error ratios of 0.45, 0.45 and 0.7, from 0.6 each. | Wider for the current model, and stricter for its members. Its author measured 0.9 without the fix. |

### Restored by the review

| check | what had changed |
| --- | --- |
| `test_node_that_is_wiped_during_a_rollout_...`, `test_wiped_node_without_the_earlier_definition_...` | `no_peer_definitions` had taken both off the default path. **That hid [a bug](bugs/undo-resumes-fetched-model-as-local.md),** which is now fixed. Both run with and without the fixture. |
| The expected failure `test_copies_that_have_agreed_stay_equal_...` | Equal bits after a lost entry are impossible, so the threshold is the right limit. But its passing successor also moved from round 9 to 25, past the unlimited entries. A young log and a retraining are now expected failures, at over 0.13 against 0.05. |
| The expected failure `test_new_node_with_other_constants_shares_no_log` | It required one design, and its successor covers only a node that joins. Holders that start together are an expected failure again. |
| `test_holder_that_stays_one_entry_behind_is_found` | It switches the movement limit off, which would keep the planted bug within the promise. A new control shows that the run has no failure without that bug. |

### As strict, or stricter

| check | verdict |
| --- | --- |
| The fault search's limit `entry_in_flight` | Removed, which is stricter. |
| `test_small_node_keeps_its_score_through_a_wipe`, `test_node_without_a_privacy_budget_learns_...` | They have the limits of 48160976 again, 2 and 0.5 points. The second is a mean of 12 draws. |
| `test_moved_file_with_a_recurring_reading_...` | It has its recurring labels again, compares the order, and moves the file twice. |
| The expected failure `test_deletion_counts_once_beside_more_larger_ones_...` | Deleted. Its summaries had no rounds, which the fix needs. `test_deletion_survey.py` requires the exact count of 30 holders from late and repeated surveys. |
| `test_trial_node_that_is_wiped_...` | 503 and then `retained`, from only 503. It still excludes the rejected encoder. |
| `test_wrong_addresses_that_split_the_mesh_...` | One revert suffices, as before, and it must now give the reason. |
| `test_options_correct_a_converted_fleet_...` | The same assertions on a choice of 0.4.0. Its earlier input contradicted an expected failure, which now passes. |
| `test_nodes_that_start_with_their_log_run_no_trial`, a new test | The rule changed. Its successor requires bit-identical private parameters with and without the trial. |
| `simulator/publisher.py` | It also draws repeated commands, from a separate random stream, so earlier draws are unchanged. |

### Known issues without an expected failure

| issue | why |
| --- | --- |
| [The dip in an upgrade from 0.1.0](bugs/score-dips-in-upgrade-from-first-release.md) | It needs running nodes of 0.1.0. That release's stored fleet does not show it. |
| `compute.device = "cuda"` | It is a path that has not been run, and no known failure. |

## Changes since 2bb62d82

Another model that wrote none of the fixes read every changed or removed line of `tests/`, `audit/`, `benchmarks/` and the testbed. No checker changed.
It ran the originals of the replaced tests on the current code. Expected failures that only lost their marks are not listed. Nobody has checked the tests that it added.

### Weaker

| check | change | verdict |
| --- | --- | --- |
| `test_absent_holder_has_trained_its_local_model_...` | `local` must have taken more updates than there were rounds, in place of being served. The limit on the accuracy is unchanged. | Another model found the original wrong: since 9001a09b the retrained log scores 89.7, and `local` leads by 2.6 points against a margin of 3.2. The successor fails without the fix, but passes if `local` is trained and never selected. It should also require `local` whenever its lead is significant. |
| `test_loser_blends_with_its_branch_only_if_...` | `local` is switched off. | The original depends on rounding: `[apart]` fails, and `[anchored]` fails under one of two perturbations. In both, the node has selected `local`, in the second before the heal. The assertions are unchanged, but no longer cover the default settings. |
| `test_wiped_node_rebuilds_the_stepped_weights_...[too_large]`, an expected failure | Its successor has a large encoder, but checks the first of three models. | The original patched the limit to 0, which no fix could pass. The other two ratios were 0.37 and 0.34 in one run, within the original's limits. Its author found that they depend on rounding. |
| Two expected failures of colliding exports, now `test_export_with_the_ids_of_...` | A refusal and its remedy, in place of 24 stored rows and distinct ids. | Both originals still fail. An edited export is the same input, so [the refusal](bugs/exports-of-two-nodes-collide.md) is a fix: no row is skipped silently, and the remedy must store all of them. |
| The planted lost correction in `test_operations.py` | The node also has no early held-out rows. | With them the plant costs no points, so `answers` no longer finds a lost correction in this fleet. Without the plant, that change alone gives no failure in any of the three cases, so they still test the checker. |
| Ten tests of `test_units.py`, among them the expected failure of alternating units | The magnification is off. | With it the earlier rows keep training, which is [the fix](bugs/new-classes-count-as-new-unit.md), so their originals fail. They now stand for a larger reading. `test_magnification.py` has their cases with it, except the return of a unit and the second sensor, where no row stops. |
| `test_leaves_that_send_sums_catch_up_while_heads_wait_for_the_budget` | At most 10 rounds with a lag above 4, and recovery from round 28 on, in place of a lag of at most 4 in round 20. | The original was wrong: it samples a transient whose start depends on rounding. The current code lags for 6 rounds, by up to 9 entries, and 2bb62d82 by 7 in round 17 under one perturbation. Of 17 runs with five planted bugs, both versions fail the 3 in which the leaves do not catch up: 2 of 5 without the size limit, and 1 of 3 if a waiting head also holds back backlog. Only the original fails 5 more, which recover after 3 to 8 lagging rounds, so no tighter bound leaves a margin. Neither reliably guards [the fix](bugs/hub-leaves-never-catch-up.md): without the backlog's budget share, both pass 3 of 3. `test_backlog_share.py` now guards it. |

### Restored by the review

| check | what had changed |
| --- | --- |
| The other tests of `test_units.py` | A fixture had turned the magnification off for the whole file. They now run with and without it. |
| `test_pin_is_answered_during_a_long_refit` | An error counted as an answer, and its 2 s were a timing figure. It now requires the pinned round, within the tests' general timeout, of a node whose refit never ends. |
| Powers that become indices, wide beams, first blockages, and metres and degrees | They had no test with the default settings. `test_magnification.py` now requires that both units are resolved or answered. |

### As strict, or stricter

| check | was the original wrong? | verdict |
| --- | --- | --- |
| `test_early_blocks_train_once_the_node_is_large` | It required [the bug](bugs/wrong-ingest-removes-held-out-rows.md), and fails. | Two successors compare every row: after growth and a deletion, and under eviction. |
| `test_node_that_loses_its_local_model_...[wipe_and_crash]`: late jobs until the crash | Its precondition fails, since the faster recovery ends before the crash. | The same assertions, rounds and seed. |
| `test_dead_link_that_replaces_the_only_one_...`, an expected failure | It required one design, a revert, and still fails. | Stricter: all four nodes must be in the mesh, and the old link must end after the correction. |
| `test_relay_passes_on_the_log_of_holders_...` waits for its last condition | It had a race, which it won in the one run. | The same condition, with the log's name. |
| `test_directory_has_the_http_address_...` without a manifest | The fix asks the running node. | The case moved to real processes in `test_publish.py`. |
| `test_old_disk_on_a_new_machine_follows_...` expects two classes' labels, not none | It required [the bug](bugs/aborted-class-change-ends-task.md), and fails. | An exact comparison, as before. |
| `test_draft_that_one_holder_has_promoted_...` | No. It passes. | The same 35 rounds, with a restart and two checks. |
| `test_both_ends_serve_a_common_entry_...`: seeds 22 and 46 must pass | No | Stricter. Seed 46 heals in 22 rounds, exactly its bound, with each of five unrelated streams of updates. So it does not depend on rounding, but any slower heal fails it. |
| `test_new_target_has_the_threshold_...` loses its count of 8 trackers | It required [the bug](bugs/ninth-target-loses-coverage.md). | A new test bounds them at 24 for 1,000 pairs. |
| `ScriptedFleet` counts no movement for an entry without a step | No | Such an entry moves nothing. The limits are unchanged, and two cases were added. |
| `measure_disagreement` probes only holders | No | It allows a relay in a new test. The earlier tests have only holders. |
| `test_fault_histories.py`, `restore_on_a_full_disk`, `downgrade_database`, `test_fleet_constants.py` | No | Stricter. |

### New tests

About 70 of the new tests were run on the source of 2bb62d82. Each fails there, except controls. Three fail on a name that it lacks, which shows nothing:
`test_backup_that_precedes_every_remembered_lineage_...`, `test_store_that_release_0_5_0_has_corrected_since_...` and `test_earlier_copy_without_a_commit_...`.
Each new expected failure was run with `--runxfail`, and fails on its bug's symptom. Most new tests that train were run under two seeds of `--perturb-weights`, and the latest under one.

### A test that depends on rounding

`test_no_node_falls_below_its_best_in_fault_free_fleets[34]` is unchanged. It fails under 2 of 15 seeds of `--perturb-weights`, 101 and 107, and at 2bb62d82 under none of 14.
A node of the group `near` then loses up to 2.1 points, which is [the open bug](bugs/few-labels-fall-below-best.md), but the test expects that only of the group `survivor`.
The default and the AVX2 kernels do not show it. Its limit was not widened.
The readings' lead had changed that fleet's second entry, and [no longer does](bugs/late-small-holders.md#fix). The node now loses as much as at 2bb62d82: 0.4 to 2.0 points.

### Earlier changes that had no row

These landed between the previous review and 2bb62d82. The other changes to `tests/sync/log` since 69bdb979 have a row above, or only add tests.

| check | verdict |
| --- | --- |
| `test_only_a_new_log_a_retraining_and_a_large_restart_...` gives its entries steps | Entries without steps no longer use up the unlimited ones. The same assertions. |
| `test_no_update_of_a_lower_round_is_admitted_...` | Stricter: it refuses every lower round, not only a repeated one. |
| The expected failure `test_late_nodes_with_a_linear_head_...`: 20 seeds, from 3 | Stricter, since all must pass. |
| Two unsupported cases with `ceil_mode`: a window of 4, from 2 | A window of 2 divides the input, and now gets a program. |

## Changes since 0c5019ad

Another model that wrote none of the fixes read every changed line of `tests/`, `audit/` and the testbed, up to faa72748. It ran the originals of the replaced tests on the current code.
One checker changed. No existing test got another seed.

### Weaker

| check | change | verdict |
| --- | --- | --- |
| The audit's `disagreement` | A node that serves `local` must be at an entry that another holder has within 2 rounds, in place of having embeddings within the threshold. | The original was wrong: that node's export has its private encoders, and no copy. So nothing measures its copy's distance, and two such nodes can confirm each other's entry. `reconvergence` still requires one entry of all holders. A planted fork and a planted lag are found. The review ran no audit. |
| `test_switch_from_local_to_shared_is_mixed_with_the_local_model` | Only the retained `local` model must have weight in one interval. A snapshot may return, if it raises no task's squared error by over 1%. | Its author saw the original fail under another rounding of the ridge fit: the snapshot of round 6 has a weight of 0.11 to 0.17 for blockage, which crosses `MIN_WEIGHT`, and costs 0.3%. The review could not repeat that: the original passes by default, under eight seeds of `--perturb-weights` and under four choices of kernels. It was not restored, since another CPU may round that way. No test now forbids that `retained` returns after a switch. |
| `test_output_without_any_label_...`, an expected failure | Its successor asks a real node and an export, in place of the predictor. | The original still fails, since [the fix](bugs/unlabelled-output-is-zero.md#fix) leaves the predictor's 0 and masks it later. The successor covers predictions, the export and both kinds of `evaluate`, but not the held-out and live scores. |
| `test_backup_of_a_replaced_machine_follows_an_unpublished_reuse_...`, an expected failure | A refusal and its remedy, in place of the right labels at once. | The original still fails, on the refusal. No label is wrong, and the remedy must give the original's labels. A swap of two names is the new expected failure. |

### As strict, or stricter

| check | was the original wrong? | verdict |
| --- | --- | --- |
| `test_model_with_withdrawn_samples_outlasts_its_deadline_...`: the trainer responds before the deadline | It required [the bug](bugs/ended-model-answers-after-pause.md), and fails. | The same silence of one round. A new test has the original's deadline at round 2. |
| `test_second_model_under_one_round_number_is_found` also removes a second guard | Its plant no longer reuses a number, so it fails. | The same assertions. |
| `test_stale_fails_if_the_age_...`, `LosslessLog` in `test_late_site.py` and in the testbed | Their signatures changed. | The same plant, and entries of the same size. |
| `test_pair_that_restarts_with_the_fleets_time_...`, `test_labels_without_names_keep_their_indices_...` | No. Both originals pass without their marks. | The same assertions, and the second has more cases. |
| `test_export_from_before_a_wipe_repeats_no_row_...` | No | Stricter: it requires the refusal, which it had allowed. |
| `restore_many_relabelled_samples_on_a_full_disk`, an expected failure | Its disk had no room for all its corrections, so it could pass with 4,096 of 6,000. | Stricter: it compares the labels. It fails on the full disk. |
| `open_with_release_0_5_0`, `remove_correction_versions` | They kept fields that 0.5.0 lacks. The originals pass. | Stricter. |
| `discard_unsynced_writes` | It [failed on a directory](bugs/power-cut-ends-shard.md). | Stricter: a power cut also reaches the snapshots. |
| `find_free_address` | It assumed the default ephemeral ports. | No assertion changed. |
| Static users along a line, labels up to an obstacle's edge, a wiped node's partial ingest, and rows near the origin | No | They only lost their marks. All but the third have new expected failures for what remains. |

The ordering checkers are unchanged, but a node's table of applied updates now has [the sender's round numbers](bugs/corrected-clocks-refuse-updates.md#fix) after a correction of fast clocks. So they check that order there, and not mesh time's.

### New tests

Of 27 new tests on the source of 0c5019ad, 26 fail on their bugs' symptoms, and the other is a control. Each new expected failure was run with `--runxfail`, and fails on its bug's symptom.
The new tests of snapshots, distillation, the readings' lead, distant roads and the live score's reference pass under two seeds of `--perturb-weights`.

| test | remark |
| --- | --- |
| `test_traced_cluster_has_every_kind_of_event_and_a_summary` | Real nodes must append and receive an entry within 10 rounds, so it depends on the machine's load. It passed on one core. |
| Three tests of `test_slow_refit.py` that sleep for 8 rounds | A slow machine can make them pass without their fixes, but not fail. |
| `test_removed_link_stays_although_...`, `test_is_fleet_large_of_an_upgraded_fleet_...` | They patch `is_oversized`, so neither measures a real manifest. |
| `test_silent_holders_of_a_city_...` and `test_city_with_late_confirmations_...` | They script the confirmations. No test runs a log with over 1,000 holders. |

### Replacements that await review

The originals [depended on rounding](test-kernels.md#openblas-kernels).

| check | change | verdict |
| --- | --- | --- |
| `test_gain_is_near_zero_for_a_node_that_trains_alone` | Five draws in place of one. Their mean gain must be under 2 points, where the one draw's had to be under 3. The margin must hold in four. Two may serve `local`, after a significant lead and at a loss of under 2 points, where the one draw had to serve `shared` alone. | Kept. It is weaker for one draw and stricter for the mean. The two candidates are equally good, so the old test failed by chance; the new one still can, more rarely. |
| `test_node_that_answers_before_it_has_caught_up_is_found` | The planted bug and a second control run without kernel heads. The first control, the seed and the checker are unchanged. | Kept. The checker must still find the planted bug, but the test no longer shows that it does so with kernel heads, where the loss can be under the limit. |
