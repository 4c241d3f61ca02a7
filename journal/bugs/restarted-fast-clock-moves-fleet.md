# A fast clock that restarts during a conflict moves its neighbours

- State: fixed
- Rank: 3
- Promises: P37, P45
- Scripts: `restarted_fast_clock_moves_fleet`, `outage_lets_fast_clock_move_fleet`, `one_way_outage_lets_fast_clock_win`, `intermittent_link_never_confirms_clock`
- Found by: an independent model that tested the fixes of the mesh
- Tests: `tests/mesh/test_fast_clocks.py::test_fast_clock_that_restarts_during_the_conflict_does_not_move_its_neighbour`, `tests/mesh/test_fast_clocks.py::test_outage_during_the_conflict_does_not_let_a_fast_clock_win`, `tests/mesh/test_clock.py`

## How it showed

A hub with a fast clock restarted 2 rounds after it met its unconfirmed leaves, and they jumped a day ahead.

## Cause

The time in which the later clock should give way passed during its restart.

## Fix

The later clock wins only once it announces that it has received an earlier time and cannot take it.

## Cost

None.

## Attempts that failed

Restarting the wait with each new process of a neighbour missed an outage. Restarting it after a silence too missed an
outage in one direction, and kept two clocks unconfirmed for good on a link that was up for 4 of every 6 rounds.
