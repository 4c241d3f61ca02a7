# A stream of correct labels makes a healthy fleet revert its log

- State: fixed
- Rank: 2
- Scripts: `healthy_stream_reverts_log`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_faulty_nodes.py::test_errors_that_rise_with_the_freshness_revert_nothing_until_a_later_point_is_approved`

## How it showed

A node with 8,192 labels got 500 more in each round, beside 12 with 150 each. The fleet voted for a revert about every 10 rounds, at a steady test score of 96.

## Cause

Fresh labels raise the rate of the steps and shorten the served average, so the served weights get noisier. The holders compared them with an approved point
from a lower freshness. In the simulator, their mean squared error rose by 26 to 34% at an unchanged accuracy, and the log reverted three times in 54 rounds.

## Fix

A holder counts as no worse while the freshness exceeds the approved point's by over 0.1. The next point is then approved, and later votes compare weights of equal
rates. A restarted schedule already suspends the votes in that way. The same simulation has no revert, and its highest mean ratio is 1.08.

## Cost

No vote reverts a fault during such a rise, and the point that is then approved may have its damage. Each node's checks of its own results still apply.
A holder knows the freshness only of the points that its process has seen, and otherwise votes as before.

## Attempts that failed

The finder suspected memorised rows. But in a simulation with a freshness of 1, the small holders' errors on held-out rows rose as much as on trained ones:
by 60% against 41% at the peak. The lower of the two ratios avoided the revert only because the minimum of two noisy values is biased.
