# Numeric kernels in tests

## Problem

The suite of 20a7c9b passed on AMD EPYC machines. On an Intel Xeon with AVX-512, five of its seeded tests fail at the same commit.
MKL, ATen, oneDNN, OpenBLAS and NumPy each select kernels by CPU model, and training amplifies their rounding differences.

| test | result on the Xeon |
| --- | --- |
| A `test_round_with_an_estimate_encodes_the_samples_once` | 10 new labels do not correct a rotation: 4.9 points, where over 60 are expected. |
| B `test_switch_from_local_to_shared_is_blended_with_the_local_model` | The blend has not ended by round 60. |
| C `test_regression_fails_if_a_restarted_node_serves_its_initial_encoders` | The planted bug causes one violation, not two. |
| D `test_no_node_falls_below_its_best_in_fault_free_fleets` | The expected failure passes. |
| E `test_loser_of_a_fork_keeps_its_score_when_its_blend_ends` | The expected failure passes. |

## Options

One run each, at 20a7c9b on the Xeon.

| environment | failing |
| --- | --- |
| none | A B C D E |
| `ATEN_CPU_CAPABILITY=default` | A B C D E |
| `MKL_CBWR=COMPATIBLE` | A B C E |
| `MKL_ENABLE_INSTRUCTIONS=AVX2` | A B C |
| AVX2 in all five libraries | E |
| **The same with `MKL_CBWR=COMPATIBLE`** | C D |

## Decision

The tests pin no kernel. We tried the last row in `tests/conftest.py`, and removed it again:

- It hid A and B, which are defects of the product: the rotation estimator and the end of a blend depend on thresholds that rounding can cross.
- The stored fleets of `tests/compatibility` hash results of NumPy's AVX-512 `exp`, so they failed with NumPy's kernels pinned.
- It failed two other seeded tests, so it only moved the sensitivity.

Marking D and E as non-strict expected failures was undone too, since the review judged it weaker. A test whose verdict depends on
rounding needs more margin or more seeds. Check a seeded test with `ATEN_CPU_CAPABILITY=avx2 MKL_CBWR=COMPATIBLE` as well.

## Perturbed weights

Four tests of 48160976 failed on one AMD EPYC, and passed on a later model. Kernel settings exposed only one of them there. `pytest --perturb-weights SEED`
multiplies the initial weights by `1 + 2e-7 × noise`, which exposed all four on any CPU, and two more. It applies to the test process only, so leave out the
tests of real processes and of stored fleets, and `tests/model/test_seeding.py`.

| test | failures in 12 seeds | cause | change |
| --- | --- | --- | --- |
| `test_random_new_labels_do_not_replace_the_older_ones` | 4 | [The product](bugs/replaced-labels-are-blurred.md) | Fixed; the test is unchanged. |
| `test_round_with_an_estimate_encodes_the_samples_once` | 2 | Four of its ten labels do not support the rotation, so the gain statistic is 1.3 to 1.9 against 1.5. The 58 other draws gave 1.5 to 3.1. | It takes 20 draws, with the old one. 17 must be corrected by ten labels, and all by 20. |
| `test_members_return_to_a_wiped_node_that_starts_cut_off` | 3 | The members return. A later switch from `local` then takes one slot, as docs/design/mixture.md says. | They must return, and every later round must have them, or that replacement. |
| `test_disk_that_is_restored_with_its_clock_...` | 6 | It required a flag that stays false while a lost branch has weight. | The log must be in sync and at the peer's entry, and the flag must agree with the sources. |
| `test_status_scores_the_served_model_in_every_round_after_a_lost_fork` | 1 of 8 | Its precondition wanted a weight in one given round. | It wants a slot then, and a mixture in a checked round. |
| `test_node_without_a_privacy_budget_learns_as_well_as_...` | 2 of 8 | The true gap is 0.3 points with a deviation of 0.3, against a limit of 0.5. | The mean of five draws, against 0.75. That finds a gap of 1 point more often than before. |

Compressed or cubed powers did not make the gain statistic stronger: its least values in 40 draws were 0.9 to 1.2, against 1.3. The node abstains
on such labels, which is the safe error.

Three more tests failed with `ATEN_CPU_CAPABILITY=avx2 MKL_CBWR=COMPATIBLE`. The last of them does so at 48160976 too.

| test | failures in 10 seeds | cause | change |
| --- | --- | --- | --- |
| `test_switch_from_local_to_shared_is_mixed_with_the_local_model` | 2 | A retained model now stays until it is measured to be worse, which may never happen. | Four draws. Each must mix the models, and one must end the mixture. With these kernels only one does. |
| `test_fork_loser_answers_in_sync_as_soon_as_its_branch_has_no_weight` | 3 | Its precondition wanted a weight in the first round. | Three seeds. The flag's rule and the last five rounds are checked in each, and the precondition in one. |
| `test_small_node_keeps_its_score_through_a_wipe` | 2 | [The product](bugs/score-dips-in-label-stream.md): the wiped node loses 2.2 and 3.6 points. | That node's loss of under 5 points is an expected failure, and anything else fails. It is not strict, since most roundings pass. |

With the arithmetic that 48ebe7ee reverted, the last of those failed too, and two more:

| test | cause | change |
| --- | --- | --- |
| `test_small_node_scores_as_well_in_the_mesh_as_alone` | The strict expected failure passed. Its seed usually loses 11 to 13 points. | It must hold for three seeds. The two added ones lose 3 to 6. |
| `test_node_that_answers_before_it_has_caught_up_is_found` | The control lost 2.8 points in round 35, by the same defect of a wiped node. | None. The test is right, and fails with that arithmetic until the defect is fixed. A review rejected ignoring the loss. |

## OpenBLAS kernels

NumPy's OpenBLAS selects its own kernels, which are a third source of rounding beside ATen's and MKL's. `OPENBLAS_CORETYPE` sets them.
Two tests failed with `ATEN_CPU_CAPABILITY=default OPENBLAS_CORETYPE=Sandybridge`. Neither failure is a defect of the product.

| test | cause | change |
| --- | --- | --- |
| `test_gain_is_near_zero_for_a_node_that_trains_alone` | Since 49e46632 `local` is as good as a lone node's log, and leads on its 45 held-out rows by chance. In 25 runs (five draws, five roundings), two ended with `local` and three with `shared` and `retained`. Those five served 0.2 points less to 4.9 more than the shared encoders, and at most 1 less than the same draw by default. The gain of one draw also reached 3.1 points, against a limit of 3. | Five draws, with the old one. A draw that does not serve `shared` alone needs a significant lead of `local`, and must lose under 2 points. Three must end without `local`, the mean gain must be under 2 points, and the 95% margin must hold in four. |
| `test_node_that_answers_before_it_has_caught_up_is_found` | The planted bug does answer early, but the kernel heads score 54.5 on an untrained encoder. The baseline is 56.4 with these kernels and 58.8 by default, so the loss is 1.9 or 4.3 points against the checker's 2. | The planted bug runs without kernel heads, and loses 10.5 to 11.7 points in five roundings. It has a control of its own. The old control stays, and can still show the defect of a wiped node. |

Both pass by default, with these kernels, with `ATEN_CPU_CAPABILITY=avx2 MKL_CBWR=COMPATIBLE OPENBLAS_CORETYPE=Haswell`, and under seeds 101 to 109 of `--perturb-weights`.
The first fails if any lead selects `local`, or if the status adds 15 points to the gain. It remains a statistical test.

Each new setting has so far exposed further tests, so more of them depend on rounding.

## CPUs without AVX-512

At 139a2c3a, 38 tests failed on an AMD EPYC without AVX-512. The first command of [docs/testing/suite.md](../docs/testing/suite.md#other-cpus) turns AVX-512 off in all five libraries of a Xeon.
With it, the three planted bugs were missed there too.

| tests | cause | change |
| --- | --- | --- |
| 35 of `tests/compatibility` | The stored ids and tombstones are digests of the rows, which the tests regenerated with `np.exp`. | The arrays are stored. The other hashes in fixtures are of replayed logs, whose arithmetic is exact, and pass with these kernels. |
| `test_correction_that_does_not_reach_the_trainer_is_found`, `test_loss_long_after_a_promotion_is_found` | The planted bug left 1,500 random labels beside 500 correct ones. Random labels add noise, but do not move the best beam. The kernel head on the readings got a weight of 0.6 with AVX-512 and 0.25 without, and the node lost 12 or 3 points, against the checker's limit of 6.5. | The wrong labels are those of the mirrored beams. The bug costs 43 to 46 points with both sets of kernels, and the controls pass. The earlier controls with random labels are a test of their own. |

About half of the tests then ran with these kernels, at several commits of 0.6.0: `tests/compatibility`, most of `tests/simulator`, the tests with reduced training, a quarter of the others in `tests/node`,
`tests/data`, `tests/sheaf`, `tests/mixture`, and `tests/model` without its exports. With the two other commands, only the planted lost deletion ran, and was found. Two tests failed at f19bf100 and passed at later commits with the same kernels,
so their margins may be too small. They are unchanged. The first also passed 12 seeds of `--perturb-weights` at a7a45977.

| test | result at f19bf100 | limit |
| --- | --- | --- |
| `test_wiped_node_rebuilds_the_stepped_weights_of_its_members_and_its_current_model` | An error ratio of 0.82 for the current model | 0.7 |
| `test_small_holders_stop_answering_from_deleted_labels_if_the_log_loses_their_site` | A loss of 9 points | 7 |

## The whole suite without AVX-512

The tests of `make test` ran once on an AMD EPYC, with AVX-512 off in all five libraries.

| directories | commit | result |
| --- | --- | --- |
| The twelve with training and models, among them `node`, `sync`, `simulator` and `model` | 44b25091 | 4,260 passed and 1 failed |
| All others | 6bc71a60 | 3,072 passed and 6 failed. Those 6 also failed with the default kernels, for causes other than rounding, and their tests were repaired. |

The one is `test_shared_running_statistics_reach_those_of_the_activations` with a deviation of 0.02. It scores 53 to 59 on this CPU with the default kernels and all three commands, also at dfbaea23, against a limit of 60.
The units of format version 5, which it guards against, score 4. That case's limit is now 40, which is weaker.
The first row precedes most of the changes of learning and of the protocol up to 7450dad1.

## The whole suite with the two other commands

Each ran once at ea2f7450, where all 7,411 tests pass with the default kernels. The first also had `OPENBLAS_CORETYPE=Haswell`. Three tests failed.

| kernels | test | result | limit |
| --- | --- | --- | --- |
| AVX2 and `MKL_CBWR=COMPATIBLE` | `test_layer_trains_serves_and_exports[transformer]` | The served score falls by 2.2 points, as at 282405a6. | 2 |
| | `test_worse_encoder_never_serves_and_undoing_the_change_resumes_the_old_log` | One node's held-out score falls by 6.4. It passes at 282405a6. | 5 |
| ATen's default and Sandybridge | `test_member_is_retained_after_a_lost_fork_only_if_it_was_taken_on_the_lost_branch[0-expected0]` | The node serves `shared` alone. | `retained` too |

None is a defect of the product. The tests changed in 2502455d.

| test | cause | change |
| --- | --- | --- |
| The transformer | Sampling error of its 500 test rows. The same models lose 0.9 points on 5,000 rows. With the default kernels they lose 1.8 and 0.5. | It scores 5,000 rows, against the same limit. |
| The worse encoder | The status scores about 30 held-out rows, so two rows exceed the limit. They changed with the weights of the node's two retained models. On 2,000 new rows, that node went from 60.8 to 60.9 points. | The limit of 5 applies to the mean of the three nodes, which is weaker. Each node must now also stay within 2 points on the new rows, and the worse encoder must have no weight in any of 25 rounds. |
| The lost fork | The held-out rows favoured the winning log for 10 rounds, so the node [deleted its retained models](../docs/design/mixture.md#frozen-models), in rounds 29 and 31. The test looks in round 34. | The test turns that rule off, and requires members in each of its cases. |

All three pass with the default kernels and with both commands. The last two also pass under seeds 101 to 105 of `--perturb-weights`, which does not apply to the first one's custom encoder.

## The release's suite

| kernels | commit | result |
| --- | --- | --- |
| AVX-512 off in all five libraries, with `MKL_CBWR=COMPATIBLE` | 2078cd69 | Two tests failed. One had a fixed time that now fell on a skipped round, with any kernels. The other shows [a defect](bugs/snapshot-outlasts-replaced-labels.md), and now expects it. |
| The same | 91032b76 | 7,504 pass, and that test fails as expected. |
| ATen's default and Sandybridge | 3bb0daeb | 7,505 pass. |

The first setting joins the manual's first two commands. They did not run separately on these commits.
