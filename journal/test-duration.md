# The duration of CI

## Problem

`.ci/run` took 27 minutes on 32 cores, with 24 workers. The target is under 10, with no promise left untested. After the installation and the collection,
that leaves about 230 core-minutes for the tests.

All figures here are CPU time on a Xeon with 32 virtual cores, while other jobs kept all of them busy. They are from one run each.
At 139a2c3a, the first 6,930 of 7,462 tests took about 200 core-minutes. The others were the slow ends of `tests/node`, `tests/sync/log` and `tests/simulator`;
with those, the estimate is 400.

## Where the time goes

Two samples of all workers with `py-spy`, of 50 and 40 s:

| part | share |
| --- | --- |
| `Learner.run_round` | 73 to 84% |
| of that, fitting the heads; the kernel heads alone | 41 to 50%; 19 to 25% |
| the local steps | 17 to 21% |
| the `local` candidate, which overlaps both | 16 to 27% |
| the largest single function, `fit_ridge` | 6 to 8% |

A round of one node with 420 samples and 1,500 parameters takes 0.21 s. The profile is flat, so no fix of one hot spot helps much.

## Options

The first five rows are a line of three camera holders for 29 rounds, which takes 18.9 s.

| option | result | kept |
| --- | --- | --- |
| Flush denormals; raise `malloc`'s thresholds; turn off oneDNN | 19.3; 19.2; 19.1 s | No |
| Freeze the garbage collector | It takes 1% of the time. | No |
| No kernel heads | 10.1 s | No |
| Keep the first heads, with 32 centres and no `local` | 6.9 s | As part of the next row |
| The same with three local steps: `reduced_training` | The listed tests that ran both ways fell from 36 to 13 core-minutes. | Yes |
| Further seeds and cases in `make release-check` | About 90 core-minutes less, partly estimated from the other cases of each function. | Yes |
| One trained lone node of each kind for all workers | Each worker had trained its own, for up to 25 s. A test's results are unchanged. | Yes |
| Longest unit first, on 32 workers | Work stealing could start a test of 350 s last. | Yes |
| Compile the installed packages on all cores | 66 s of CPU time, which pip spent on one core. pip's remaining 80 s are mostly the parsing of index pages. | Yes |
| Compile `src` before the tests | Under `PYTHONDONTWRITEBYTECODE`, a node's imports take 4.9 s in place of 5.9. | Yes |
| Lint beside the tests, and Chromium beside pip | Not timed | Yes |

### Reduced training

The first version kept the reliability of a node's first fit, which is on untrained encoders. Its labels then had little weight and its log little evidence,
and about 20 tests of forks, deletions and readiness failed. With a reliability of 1, the 12 of them that were repeated passed. A prediction fails a marked test,
so that no test can score such a model by mistake. Tests of faulty nodes and of masked labels keep full training, since their subject is the quality of updates.
A few others fail with it, and are not listed.
`make release-check` runs every test with full training.

### What moved to the release check

`tests/suite/release_check.txt` is the whole list, and no test on it has changed. Apart from further seeds and cases of a function that stays, it has slow expected failures and these:

| moved | what stays in CI |
| --- | --- |
| The README of the pretrained example | `tests/testbed/test_dataset.py` and `tests/model/test_fine_tuning.py` train pretrained weights. The README's commands run only in the release check. |
| Two single fault schedules, one of which takes 347 s | The other schedules of `test_fault_search.py` |
| A hub with four logs | `test_hubs.py`, `test_hub_heal.py` and `test_congested_hub.py` |
| Six variants of a wiped or old disk in a rollout | The others in `test_replaced_logs.py`, `test_retained_snapshots.py` and `test_rollout.py` |
| Two variants of a lost `local` model | `test_node_that_loses_its_local_model_retrains_it_before_it_answers` |
| A draft that a new holder has promoted | The same for an earlier holder |
| The mean of 12 seeds in which a node without a privacy budget learns as well as alone (216 s) | `test_candidates.py` and `test_unexplained_site.py` compare with training alone, with wider limits. |

## Result

The tests that CI runs sum to about 265 core-minutes: 99 in `tests/node`, 41 in `tests/sync`, 36 in `tests/simulator`, 18 in `tests/model` and 16 in `tests/tasks`.
At 1c4a97b3, `.ci/run` took 12.3 minutes and 252 core-minutes on 32 cores, of which other work took about 5. That excludes the installation, which took 2.7 minutes on the busy machine. It misses the aim of 10.

`make release-check` has not run on protocol version 6.

## Repeated work

A hash of each round's model showed that 31 of the 95 core-minutes in `Learner.run_round` repeat an earlier round exactly. These figures are from an AMD EPYC, which is about twice as fast as the Xeon.

| change | saves | kept |
| --- | --- | --- |
| 28 rollout tests and 22 slot tests run in forks of a trained fleet (`tests/suite/forked_fixtures.py`) | 10 core-minutes, computed from the rounds' times | Yes |
| The tests' rewritten assertions and their helpers are compiled once | Each worker collects in 12 CPU seconds, in place of 24 | Yes |
| No garbage collection while pytest collects | 1 s | No |
| `uv` in place of pip | 20 s against 69 on busy cores | No: CI installs as the README does. |

No test left CI. Together that is about a tenth of the CPU time. `.ci/run` has not been timed on idle cores since, and the suite has grown meanwhile.

## Next steps

- Time `.ci/run` on 32 idle cores. Tests of real processes no longer have eight spare cores, so look for timeouts among them.
- A planted bug's run repeats its control's rounds until the bug acts, which is about 4 core-minutes. The tests of checkers that ignore accuracy could train less.
- Several tests still take 90 to 170 s. They start first, so they do not delay the end.
- `durations.json` is partly estimated. Run `make test PYTEST_ADDOPTS=--store-durations` on an idle machine.
