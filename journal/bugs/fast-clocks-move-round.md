# Two neighbours that boot with the same fast clock move the fleet's round for good (K19)

- State: open: Two neighbours that boot with the same fast clock, or with a fast and a reset one, while they hear no running node, move the fleet's round forward when they rejoin.
- Rank: 3
- Promises: P45
- Scripts: none
- Found by: the journal
- Tests: `tests/mesh/test_fast_clocks.py::test_fast_pair_takes_the_time_of_a_running_fleet_behind_a_slower_link`, `tests/mesh/test_fast_clocks.py::test_fleet_steps_to_the_time_of_a_fast_pair_that_booted_cut_off`, `tests/mesh/test_reset_clocks.py::test_reset_clock_spreads_a_fast_time_only_if_neither_hears_the_running_fleet`, `tests/mesh/test_fast_clocks.py::test_fast_pair_that_boots_cut_off_does_not_move_the_time_of_a_larger_fleet`

## How it showed

Two nodes booted with clocks that were 1,000 rounds fast. The whole fleet followed them, although one of the two had a running neighbour.

## Cause

Two clocks that agree confirm each other, and a confirmed clock follows a later one. The node next to the running fleet waited for it, but
its own unconfirmed time confirmed the other node's.

## What is fixed

A node that waits for a confirmed neighbour says so in its datagrams. It then confirms nobody, and its neighbours wait too, each for at most
three rounds after its boot. That wait is the cost, where the confirmed neighbour does not answer.

## What remains

No fix is possible within the other promises. A pair that hears nobody has the same inputs as a pair with right clocks after a long outage. That pair must
train together (P58), so both clocks become confirmed. When it meets the fleet, the sides must agree on the time to exchange updates (P44), and a confirmed
clock moves only forward (P45). So the fleet has to step. Round numbers jump, and none is used twice.

The same holds for [a fast clock beside a reset one](reset-clock-spreads-fast-clock.md), whose inputs are those of a right clock beside a reset one.

## Attempts that failed

A longer wait for a running node would only move the limit, and would delay every pair with right clocks.

A prototype let the larger side's time win. In a simulated line of six, two nodes ran for 15 rounds with clocks that were 1,000 rounds fast. At the heal, the test told them that they were the smaller side.

| how the pair took the fleet's time | the fleet's round 35 rounds later | holders in the survey | cause |
| --- | --- | --- | --- |
| control, with right clocks | 61 | 6 | |
| Its running clocks stepped back. | 61 | 5 | The sender's last sum and the receiver's mark were of round 1,025. |
| Both nodes restarted. | 61 | 5 | The mark refused 29 sums. [That is a bug of its own](corrected-clocks-refuse-updates.md). |

Neither was kept as an automatic rule:

- A running clock that steps back breaks the promise that a confirmed one never does. Every timeout of the engine is in mesh time, and would last for the whole error.
- An automatic restart makes a node answer 503 because of a neighbour's clock.
- Both need each side's size before either side follows the other. The first datagram of a later clock moves a node of any released version, so one such node moves the whole fleet.
- A larger side whose clocks are slow would set right clocks back, and their round numbers would then lead mesh time for good.

## Reopened

[An independent model](../test-review.md#bugs-that-were-closed-as-limits) did not accept this as a limit. The pair cannot know that its time is wrong. But the fleet has to follow it only because mesh time also orders
the updates. With separate sequence numbers, the larger side's time could win.

A second argument was rejected by another independent model: that promise 1 forces the step, since the pair has reported its rounds. A lone fast node has too, and it rejoins
without moving the fleet, because its reported round may lead mesh time. Only a fast side that is the larger one is unavoidable. A fix needs each side's size, and marks that
survive a step back. [The attempt](#attempts-that-failed) has what else is missing.

[The marks now survive a step back](corrected-clocks-refuse-updates.md#fix) at a restart. The rule that chooses the smaller side was not built: it needs a running clock to step back, and one node of an earlier release defeats it.
