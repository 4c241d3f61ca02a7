# 64 labels of a stuck receiver replace 1,000 correct ones

- State: fixed
- Rank: 1 (B35)
- Scripts: `stuck_receiver_replaces_all_labels`
- Found by: an independent model that tested the known bugs
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

The score fell from 100 to 0, and the status stayed at 100.

## Cause

From 56 observations on, the filter took one best beam all over the site for an obstacle.

## Fix

That rule is gone: from 20 observations on, no label changes. The new test found a second route. After 1,800 stuck rows the change points are
far apart, and a local change that starts 16 rows early predicted better than the stuck receiver. So a local change may no longer give most
of the earlier rows one other outcome. The script keeps 100 points.

## Cost

An obstacle that leaves one beam for the whole site is learned only as its labels outnumber the others. [drift-filter.md](../drift-filter.md#abstaining) has the figures.

## Attempts that failed

A tester broke the first version twice. It refused any local change that gave most rows one outcome, and so an obstacle before 60% of a site (`wide_obstacle_counts_as_stuck_receiver`);
nine tenths of the new labels must now be alike too. And it took a site whose only obstacle was gone for a stuck sensor (`removed_obstacle_stays_blocked`); with `drift_correction`, "no blockage" is now a state of the site.
