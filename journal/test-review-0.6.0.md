# Review of the tests, checkers and promises of 0.6.0

## Problem

Between 139a2c3a (release 0.5.1) and bfc9cc1b, 309 commits changed 329 files in `tests/`, and several mechanisms were deleted with their tests.
A model that wrote none of the product asked three questions of each change: is it weaker, does a deleted mechanism justify that, and are users told?
[The earlier reviews](test-review.md) cover the releases before.
The same model then read each later commit's changes to existing tests, checkers and guarantees, up to 3bb0daeb.

## What was read, and what was only screened

| method | subject |
| --- | --- |
| Read in full | Both versions of `docs/guarantees.md`. The diffs of `audit/`, `scenarios/`, `.ci/run` and the `Makefile`. In `testbed/`, those of `checkers/`, `simulator/`, the references, `pooled.py`, the samples, the scenario's schema, the scorer, the record's schedule, probes and models, and the report's builder. Those of `benchmarks/reading_privacy`, `sheaf_study`, `fault_seeds.py` and `mesh_gain.py`. Both lists in `tests/suite`, and the plugins that apply them. |
| Unchanged, by `git diff` | `lossless.py`, `scenes.py`, `fault_limits.py`, `sync/bound.py`, the modules of the ten earlier checkers, and every earlier scenario file |
| Compared by syntax tree, with every differing line read | 236 changed test functions and 106 changed helpers and constants |
| Names read | 339 deleted and 458 added test functions. Of the added ones, the models of sample keys, site changes and activation were read, and most of that of class ids. |
| Run on the new code | 14 changed tests without their change. The deleted tests of `tasks`, `data`, `model`, `node`, `sync`, `sheaf` and `runtime`, and of eight files of `storage`, except the movement limit's and the expected failures. Most of those cannot import their mechanism. |
| Screened by script | The marks of all 7,637 cases against the earlier 7,462. Functions with fewer cases. Added tests without an assertion. The 233 numbers that a test imports from the product in both versions. |
| Not reviewed | The bodies of the other added tests, `testbed/cluster` beyond the scorer and its capture, the report's page, and the other benchmarks. The deleted tests of classes were matched to the model's cases by name only. |

The screens found nothing weaker. No skip was added, and expected failures fell from 76 to 49. Of the imported numbers, only the database's version changed.
The eight tests without an `assert` call a helper that asserts or raises. `traversal.py`, which gives a heal's bound, was rewritten; both versions give equal bounds for 21 scenarios on two seeds.

## Promises that are weaker

The changelog's section "Weaker than in 0.5.1" came from this review. Its lines on learning speed, an LSTM and CPU time are from the release's other checks, and were not verified here.

| promise | change | justified by | evidence |
| --- | --- | --- | --- |
| 4, during an outage | A small fleet's copies stayed within the threshold for 24 rounds. They are now equal for the serving delay of 11 to 13, and unprotected in a log's first 26 rounds. | The deleted movement limit | The deleted test of a holder with jobs of three rounds gives 0.43 against 0.05, since its log is young. The guarantee had claimed equal weights without that exception. |
| A turned antenna or a new unit is followed | Only after a declaration, or with tens of labels | The deleted inference | `drift.toml` ends at 43 points in place of 66, [by its authors' run](site-changes.md#the-cost-in-a-fleet). The file is unchanged, so it misses its expectations. |
| A correction outlasts a wipe and a restore | It follows the key, and no longer the content. | The declared keys | Deleted tests show [three silent cases](bugs/corrections-miss-other-keys.md), of which one contradicted the manual. d7c7ad89 fixed that one, and the others are a known issue. |
| A node that miscomputes is named | Not if its backward pass is always wrong in the same way. Its updates are still withheld. | The fix of false quarantines | That case left `test_ascent_at_every_step_length_is_faulty`. |
| Wrong units do not move shared running statistics | Only from a log's 24th entry | The fix of lagging statistics | The test now starts there; the original is 8 to 249 deviations off, against 0.5. With one wrong holder of four from the start, they were 1.4 off at entry 23 and 0.05 at entry 36, and a correct node's score stayed within 3 points of the control's (one seed). |
| `local` serves while the log has fewer labels | Not at a small node with short readings, above 200 holders | The cohort | The guarantees and the changelog state it. |
| 4, at an activation | Copies differ for up to a round at an entry without a delay, a pin or a deletion. A node whose clock is unconfirmed after a long downtime activates late. Behind failing links, the holders of a young log's losing side can differ from each other. | Scheduled activation | The guarantees state all three. They were added during the release's checks. |
| The fleet's status is at most 5 rounds old | 8 rounds | The results in the summary | The changelog states it. |

Promise 1 had gained an exception for damage to the last small write in a power cut. d9ffba82 removed it, and its test is stricter than before.

## References and checkers that are weaker

| subject | change | consequence |
| --- | --- | --- |
| The reference `local` | It no longer corrects an undeclared drift, although the references are frozen. Its estimator was the deleted inference. | It scores less after such a drift, which flatters the gap that is closed. The manual now says so. `central` knows every move, and scored about as much or more in [six cases](site-changes.md#options-for-the-declared-estimate). Without a drift, `references.py` and `pooled.py` compute what they did. Both share the node's objective, which changed. |
| `cluster`'s scores and probes | A checkpoint that was replaced before its capture is left out, where a later one was judged. | The report notes their number. |
| `double_count` | A released sum counts as never sent, and an expired one covers its own release. | That is the new protocol's rule. The release of a forwarded sum still fails, and has a test. |
| `agreement`, which is new | It takes the exemptions `is_late` and `needs_snapshot` from the node's own status, and judges no entry with a delay under 4 rounds. | It does not check the promise for slow jobs; `test_activation.py` does. `reconvergence` is unchanged. |
| The audit's `reconvergence` | Its code was unchanged, but with the serving delay an entry from before a short outage could count as new. | This review found that. Since fa4c087e, the check also needs a common newest entry. That changed no verdict in three recorded audits. |
| The audit's `availability` | A 503 is also excused if a deletion has ended the model of a paused trainer. | 0.5.1 documented and tested that expiry. The check omits the manual's minimum silence of 2 s. |
| The benchmark of the reported gain | Samples arrive later in a round, and the margin rose from 4 to 5 points after the runs. | The first change is right: it gives both fleets the same rows, and lowers the true gain. The margin exceeds 9 of the 11 true gains, so agreement within it shows little. The known issues say so. |

## Tests that are weaker

These have no deleted mechanism behind them:

| test | change | verdict |
| --- | --- | --- |
| `test_no_node_falls_below_its_best_in_fault_free_fleets[34]` | Its expected failure covers a second node, which loses 2.3 points. | 139a2c3a passes the test here without any loss, so this is a regression. It is an instance of an open bug, and no fix was tried. The case had left CI, so it went unseen until the release check. |
| `test_neighbour_gains_from_labels_that_replace_lost_ones` | A served score of 40 to 50 is an expected failure if early models have most of the weight. | It scores 45 against 50 without AVX-512, and passes with it. The exception is narrow, the log's restart and the current model's score are now asserted, and [the cause](bugs/snapshot-outlasts-replaced-labels.md) is a known issue. |
| `test_shared_running_statistics_reach_those_of_the_activations`, which is new | One case's limit fell from 60 to 40. | It scores 53 to 59, and the guarded defect 4. The served model's limit of 85 is unchanged. |
| `test_worse_encoder_never_serves...` | The held-out scores are compared as the mean of three nodes. | Stricter overall: each node must now stay within 2 points on 2,000 new rows. |
| `test_member_is_retained_after_a_lost_fork...` | The node has 70 labels, and the deletion of superseded models is off. | The first follows from the minimum of 64 positions. The assertions are unchanged. |
| `test_single_labels_on_a_full_store_are_written_about_once`, which is new | 512 more bytes a label | The cost of restoring promise 1 |
| `test_missed_entry_comes_from_another_neighbour...` | A ring of 4 replaces a mesh of 6. | Its authors report that the mesh lost the precondition. The original was not run. |
| Three planted bugs of `test_operations.py` | Wrong labels are mirrored, not random, so the planted loss is over 40 points. | They no longer show that `answers` finds a loss near its limit of 6.5. A new test keeps the random labels' control. |

These follow from an intended change, and fail without their edit:

| test | edit | cause |
| --- | --- | --- |
| `test_partial_sweeps_after_an_archive_are_a_drop...` | The experts are off. | They end the drop. |
| `test_disk_that_is_restored_with_its_clock...` | Round 46, from 45 | 45 is an activation round, whose commit waits for the other holders. |
| `test_wiped_node_does_not_wait_for_a_holder_behind_a_one_way_link` | The relay restarts first. | The node otherwise replays the log from the relay's cache, and answers after 8.2 rounds, against the test's 7.2. |
| `test_fork_ends_after_three_crossings...` | It compares the trained entry, not the served one. | The serving delay |
| `test_round_meets_its_deadline_with_an_encoder_whose_cost_is_not_counted` | It lets the fit be deferred. | A late fit now continues in later rounds. |
| `test_switch_from_local_to_shared_is_mixed...` | It ignores a snapshot of `local` with the same round. | The test had identified a model by its round alone. |
| `test_busy_node_sends_no_entry_to_a_subtree_without_a_holder` | The node is busy. | Idle relays now take every entry, so the original counts 12 copies against 6. |
| `test_small_deletions_lower_the_count...` | Its positions are centred. | Others with unrelated labels count as 2 scenes, by the fix of the position leak. That fix also takes the budget from a noisy road and from under 64 positions, which inverts two further tests. |
| `test_partial_sweep_of_a_relabelled_sample_is_skipped` | A conflicting label is no longer refused. | A corrected task ignores later rows. |

## Restored

| test | what |
| --- | --- |
| `test_further_npy_file_extends_the_samples_of_its_source` | A reversed file is refused. |
| `test_both_ends_serve_a_common_entry_within_the_bound_of_a_heal` | It compared only the trained entries, and now the served ones too. |
| `test_reinstalled_node_answers_during_an_unpublished_rollout...` | CI had kept only its expected failure. It now has the passing case instead. |
| `tests/storage/test_other_keys.py` | Two deleted cases that pass and that the model lacks, and the three that failed |

Other deleted tests still pass, and were not restored. About 70 cases assert that no reading is dropped, which no code now does. Four tests of corrections are steps of `test_sample_keys.py`.

## Does CI keep a case of each promise?

Yes. Each of the 11 checkers has a planted bug in CI, with full training. But 184 cases run only in the release check, among them 15 whole functions, and 322 run with reduced training.

- Five bugs were planted against tests with reduced training: serving before the catch-up, a catch-up that is always complete, a disk that is always current, no reserved privacy charge, and a forgotten exposure. Each failed a test, and the same tests passed without it.
- Nothing ran the 184 cases during the redesign. Their first run, with full training for the 322, found three failures. One is fleet 34 above. 28a1ee76 fixed a hub's late heal. Fault seed 700534 [still fails](bugs/few-labels-fall-below-best.md#fault-seed-700534) with its test unchanged, so `make release-check` does not pass.
- CI has no case of an outdated disk's bound in a rollout, of the pretrained example's README, or of a fault schedule with enough labels for sections. Run `make release-check` before each release.

## The release as a newcomer gets it

These ran on a shared x86-64 server with Python 3.11, at the release candidate 2078cd69 or at 0eaa77f9, whose `src/` is the same.

| check | result |
| --- | --- |
| A new virtual environment, `pip install torch==2.13.0` from a local CPU build, then `pip install git+file://...` | It took 77 s, `pip check` passes, and the C executor is compiled. An earlier installation had every tracked file of the package. |
| Every command of `docs/tutorial.md` and the README's example, in that environment on one core | All exit with 0, in 115 s. The pole scores 82.4, and 82.2 while it is cut off. The history shows the crash, and both nodes run the published manifest. |
| Creating `.venv` in a fresh clone | 105 s |
| `make demo` on two cores, one of which other work shared, twice | **Both failed,** with 39 and 43 violations of `availability` and one of `reconvergence`. 67 and 75% of the rounds were late, and 14 and 9% of the gap was closed. |
| `make demo` on the same cores, idle | Passed in 114 s, with no violation, 97% of the gap and 5% late rounds. Its references were cached; training them had taken about 80 CPU seconds. |
| The demo's scenario at `--speed 2` on one core | Passed in 268 s, with no violation |

The demo uses four fifths of two cores, so it has little margin. The README now says that it fails on busy cores, and gives the slower command.
The systemd steps, the container and the download of PyTorch from its own index were not run.
