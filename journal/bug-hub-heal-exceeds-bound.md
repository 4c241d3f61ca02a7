# The leaves of a hub catch up after the bound

- State: open: a hub must send each leaf its own snapshot, so five or more leaves that lose a fork together can take several times the bound to agree.
- Rank: 2
- Promises: P18, P59
- Scripts: `hub_heal_exceeds_bound`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_hub_heal.py`

## How it showed

Seven leaves with one encoder of 105,000 parameters stayed behind for 49 to 65 rounds, against a bound of 24. Release 0.3.0
took 22 and 28.

## Cause

New entries kept half of the hub's budget, however many leaves lagged. Besides, the bound allows for 2 copies of a snapshot at
40% of the budget, so for 5 at the whole budget.

## Fix

In part. Each lagging neighbour now lowers the entries' size limit by 30%. The script then took 33 rounds.

| simulated, rounds to agree | 0.3.0 | now |
| --- | --- | --- |
| four sensors, 5 leaves | 26 | 31 |
| four sensors, 7 leaves | 45 | 61 |
| four sensors, 8 leaves | not run | 99 |

No complete fix exists within this bound and the budget. Eight snapshots of 500,000 parameters, at the measured 0.6 bytes each,
take 75 rounds of the whole budget, where the bound is 67. A bound that counts the copies would be true, but larger.

## Cost

The fleet has its smallest entries during such a catch-up.

## Attempts that failed

With four sensors, leaves take their turn at the hub for a stall and start again on a newer snapshot. Counting another
sensor's chunks as progress gave 31, 62 and 105 rounds.
