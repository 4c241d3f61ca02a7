# One node's fast clock moves the fleet's round after it is corrected

- State: fixed
- Rank: 3
- Promises: P37, P45
- Scripts: `one_fast_clock_moves_fleet`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_external_record.py::test_round_that_a_lone_node_committed_with_a_fast_clock_does_not_spread`

## How it showed

A node ran alone with a clock that was a day fast, and then booted with the right time together with its leaves. They
went from round 20 to 86,420.

## Cause

Its stored round was a lower bound on the time, although no neighbour had confirmed it.

## Fix

A commit with an unconfirmed clock also stores the last confirmed round. The node yields to a neighbour whose time is
after that round, and agrees with its own wall clock.

## Cost

None.

## Attempts that failed

None.
