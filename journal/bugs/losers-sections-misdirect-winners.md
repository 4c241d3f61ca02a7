# The sections of a fork's losers lower the winners' scores

- State: fixed
- Rank: 2
- Promises: P63, P64
- Scripts: none
- Found by: a report that a fork's winners dipped by 10 to 16 points for several rounds
- Tests: `tests/sheaf/test_unrelated_logs.py::test_small_winner_of_a_fork_keeps_its_score_through_the_heal`

## How it showed

The report's records are gone. In simulations of two districts that train apart for 30 rounds, a winner with 16 labels lost 4 to 5 points
at the heal in 2 of 3 fleets, for up to 12 rounds. No larger dip was reproduced.

## Cause

A head section lies in the space of its encoders. The losers' sections were averaged into the winners', before and after the losers had switched logs.

## Fix

A sheaf message names the log of each of the sender's encoders. A node ignores the head sections of a peer that serves another log of a
common sensor. A node whose encoder jumps to a distant branch discards its own. The first winner now rises from 78 to 80 in place of a fall
to 73. The second falls from 65 to 63 in place of 60. The losers score the same.

## Cost

A message is 2 bytes longer, and 8 for each sensor. Sections still mix through a relay that shares no sensor, and between two branches of one
log until the loser has switched.

## Attempts that failed

Discarding the losers' sections alone left dips of 3 to 4 points, since the links come up some rounds before the switch.
