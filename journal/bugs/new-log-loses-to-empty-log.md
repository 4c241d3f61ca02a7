# A log of up to 6 entries loses to any older log, even one without labels

- State: fixed
- Rank: 3
- Promises: P60
- Scripts: none
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/sync/log/test_new_logs.py::test_trained_log_wins_against_an_older_log_without_labels`

## Resolution

Each branch applies [deletion records](../deletion-records.md) to its own ledger, and a branch with any evidence outranks one without.

## How it showed

Nodes without labels took the sequencer's role from a log with four entries and 2,000 labels.

No answer got worse in simulation. With 2,000 labels the loser went from 80 to 82, where a log that won ended at 80 to 81.
With 200 labels it ended at 39 and 42, against 40 to 41.

## Cause

Among new logs the oldest wins, whatever their evidence. At a fleet's start, each of many logs would otherwise lead near its own sequencer.

## Fix

None.

## Cost

None.

## Attempts that failed

None was built. Ranking only an old log without evidence below the new logs that have some makes the order cyclic: a new empty log
beats a younger trained one, which beats the old empty log, which beats the first.
