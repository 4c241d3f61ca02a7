# The release checks since 0.5.0

Unless a line names another commit, the checks ran at 4ac782ba, on idle machines with 8 cores. [Those of 0.5.0](release-0.5.0.md) have the method.
The candidate does not pass them all, and [bugs of rank 1 are open](bugs.md). Later fixes of class drafts and of discrete exports have only their tests and CI.

## Audits

Seven of 12 pass. No check for lost data failed.

| audit | seed 4201 | 4202 | 4203 |
| --- | --- | --- | --- |
| `run` | passes | availability 5, progress 2: a node stalls for 4 rounds in its catch-up | passes |
| `changes` | progress 5 | passes | passes |
| `operate` | progress 24, reconvergence 5 | progress 7, one regression of 2.0 points | progress 6 |
| `shard` | passes | passes | passes |

The three shards ran on one machine's loopback. [Late jobs](bugs/busy-node-is-late.md) are the known cause of the progress failures; 48160976 had 25 in `operate` with seed 4105.
The late heals of `operate` 4201 are not diagnosed.

## Simulations

| check | 0c5019ad, other seeds | 4ac782ba |
| --- | --- | --- |
| Failing fault seeds | [1 of 1,002](bugs/sync-reported-before-commit.md), since fixed | [1 of 1,000](bugs/one-label-flips-score.md), from 4210000; the last 100 have `--publications` |
| Failing fault-free fleets | 3 of 200, [two of which still fail](bugs/few-labels-fall-below-best.md#200-further-fleets) | 0 of 201, from 4220000 |

The second row is too small a change to show a lower rate. [The cost of the fixes](fix-costs.md#since-050) has the scores and rounds.

## The tests under other rounding

The whole suite passes with AVX2 and Haswell kernels, and with the ridge solver's earlier arithmetic. With torch's default kernels and Sandybridge's, two tests failed;
[the kernels' page](test-kernels.md) has their state.

## The outside reproductions

| scripts | result |
| --- | --- |
| 300 that need no earlier release or special disk | 290 pass on 2 cores each. The other ten are [those that did not pass at 0.5.0](release-0.5.0.md#the-outside-reproductions). One of them, `hub_leaves_never_catch_up`, passes on 6 cores. |
| 18 of upgrades, and 5 of disks and alerts | All pass, at 6b4ad615. |
| 43 of the first release's faults | 39 pass, and `old_disk_skips_catch_up_in_rollout` does in a second run; its first gave no verdict. Three did not pass at 0.5.0 either. |

The changed copies of the scripts that do not pass were not run again. [The load checker](load-checker.md) has its own page.

## Upgrades

The stored state of all five releases opens at 0c5019ad, with `benchmarks.fleet_upgrade.stored_state`. The upgrades of a running fleet of 20 nodes were not run again.

## Installation and the demo

`make demo` passed twice in a fresh clone, and closed 83% and 98% of the gap; 0c5019ad closed 98%. Simulated, the two commits score 82.2 and 82.3.
`pip install` from a Git URL works, and builds the C executor. Its `sheafmesh demo` failed twice on 2 cores of an overloaded machine, with 8 and 3 availability violations.
On 8 cores of that machine it passes, and reaches the target in 12 rounds.

## Not run

- `compute.device = "cuda"`: no GPU was available.
- A fleet with 5M parameters at its full size. [The city of 12,000 nodes](where-the-time-goes.md) ran at 2c9be50f.
