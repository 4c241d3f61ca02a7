# Checks of the upgrade from each release

The stored fleets in `tests/compatibility` hold only chosen data, and the upgrade's bugs lay outside it: partial sweeps, recurring readings, open rollouts of 0.3.0, custom encoders.

## Random operations

`tests/compatibility/test_random_upgrades.py` runs each released commit on seeded ingests, deletions, relabellings and a rollout of a custom encoder. It then compares the stored
model's outputs, grows and repeats the files, and compares the rows. All 20 cases of `SHEAFMESH_UPGRADE_SEEDS=4` passed.

## Running fleets

`benchmarks.fleet_upgrade.stored_state`, to commit 1ef085e0, on cores that other jobs shared.

| from | seed | largest drop, against a limit of 2 | samples, deletions, pins and rounds |
| --- | --- | --- | --- |
| 0.5.0 | 206 | 0.7 | kept |
| 0.4.0 | 204 | 1.1 | kept |
| 0.3.0 with user code | 203 | 1.0 | kept |
| 0.2.0 | 202 | 0.0 | kept |
| 0.1.0 | 201 | 1.3 | kept |
| 0.1.0 | 203 | **2.6**, [before that node's upgrade](bugs/score-dips-in-upgrade-from-first-release.md) | kept |

`--user-code` follows the manual of 0.4.0, so 0.1.0 and 0.5.0 refuse its fleet at `enroll`. With seed 101, to commit 51c4ee09, the drops were 0.1 to 1.7, also with user code from 0.2.0 and 0.4.0.

To commit 0c5019ad, all checks passed from 0.5.0, 0.4.0, 0.3.0 and 0.2.0 with seeds 401 to 404, with drops of 0.1, 0.2, 0.9 and 1.2.
From 0.1.0, with the nodes upgraded in reverse order as the changelog advises, seeds 201 and 203 passed with 1.1 and 0.8.

## Unpinned answers

The directory of a real node of 0.4.0 was started alone, under 0.4.0 and then under this release. The outputs reach about 1.

| node | accuracy before, and after either start | largest change after a restart of 0.4.0 | after the upgrade |
| --- | --- | --- | --- |
| 60 labels, `shared` and two earlier models | 85.8 | 0.006 | 0.041 |
| 18 labels, `local` | 27.0 to 27.2 | 0.033 | 0.026 |

## A pin with a moving average

An encoder of 0.3.0 updated a frozen parameter in training. Its pinned outputs moved by up to 0.457 at the upgrade. They move to the same values at a restart of 0.3.0,
which never stored that parameter, so the upgrade loses nothing.

## Not run

An upgrade during a fork's blend on real processes or with a fetched substitute, and `cluster --resume` of an earlier run.
