# Checks of the upgrade from each release

The stored fleets in `tests/compatibility` hold only chosen data, and the upgrade's bugs lay outside it: partial sweeps, recurring readings, open rollouts of 0.3.0, custom encoders.

## Random operations

`tests/compatibility/test_random_upgrades.py` runs each released commit on seeded ingests, deletions, relabellings and a rollout of a custom encoder. It then compares the stored
model's outputs, grows and repeats the files, and compares the rows. All 20 cases of `SHEAFMESH_UPGRADE_SEEDS=4` passed.

## Running fleets

`benchmarks.fleet_upgrade.stored_state`, seed 101, to commit 51c4ee09. There was one run of each, on three cores that other jobs shared.

| from | largest drop, against a limit of 2 | samples, deletions, pins and rounds |
| --- | --- | --- |
| 0.5.0 | 0.2 | kept |
| 0.4.0 with user code | 0.1 | kept |
| 0.3.0 | 0.6 | kept |
| 0.2.0 with user code | 0.1 | kept |
| 0.1.0 | 1.7 | kept |

The upgrade from 0.1.0 exceeded the limit in three of four earlier runs (release-0.5.0.md). Nothing has changed its cause, so this run does not show a fix.

## A pin with a moving average

An encoder of 0.3.0 updated a frozen parameter in training. Its pinned outputs moved by up to 0.457 at the upgrade. They move to the same values at a restart of 0.3.0,
which never stored that parameter, so the upgrade loses nothing.

## Not run

An upgrade during a fork's blend on real processes, with a fetched substitute or with a `local` source; `cluster --resume` of an earlier run; and a comparison of a small
node's unpinned answers after the upgrade with those after a restart of 0.4.0.
