# A node that restarts at once with a corrected wall clock catches up first

- State: given up: A node that restarts at once, but with a wall clock that was set forward by over 4 rounds, answers 503 for 3 to 6 rounds.
- Rank: 3
- Promises: P22
- Scripts: `corrected_clock_delays_readiness`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_external_record.py::test_node_that_restarts_at_once_with_a_corrected_clock_is_ready_within_a_round`

## How it showed

A node ran with a wall clock that was 60 s slow, and restarted at once with the right time. It answered 503 for 3.3 to
5.5 rounds, where 0.3.0 took 0.5.

## Cause

The step of the wall clock counts as downtime.

## Fix

None is possible within a round. The node sends nothing in that round (P50), so no neighbour can confirm its time. Its
disk and its clock are exactly those of a node whose clock is still slow, and which was down for 60 s. That node must
not answer from its outdated disk (P21), as it did in 0.3.0. The right answer has priority.

## Cost

None.

## Attempts that failed

None.
