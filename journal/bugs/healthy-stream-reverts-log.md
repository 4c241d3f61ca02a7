# A stream of correct labels makes a healthy fleet revert its log

- State: fixed
- Rank: 2
- Scripts: `healthy_stream_reverts_log`
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_faulty_nodes.py::test_votes_revert_only_errors_beyond_the_noise_of_the_freshness`

## How it showed

A node with 8,192 labels got 500 more in each round, beside 12 with 150 each. The fleet voted for a revert about every 10 rounds, at a steady test score of 96.

## Cause

Fresh labels raise the rate of the steps and shorten the served average, so the served weights get noisier. The holders compared them with an approved point
from a lower freshness. In the simulator, their mean squared error rose by 26 to 34% at an unchanged accuracy, and the log reverted three times in 54 rounds.

## Fix

The log's freshness adds to the error ratios from which a holder counts as worse and as harmed. At a freshness of 1, its error must double. In the same simulation,
at most 2 of 13 voters are then harmed, where a revert takes 9.

## Cost

In a fleet with fresh labels, a fault that less than doubles the errors between two approved points is left to the nodes' own checks and to the operator.

## Attempts that failed

The finder suspected memorised rows. But in a simulation with a freshness of 1, the small holders' errors on held-out rows rose as much as on trained ones:
by 60% against 41% at the peak. The lower of the two ratios avoided the revert only because the minimum of two noisy values is biased.

These rules were also run against a night shift at the large holder, which does harm the small ones from a score of 96:

| rule | healthy stream | night |
| --- | --- | --- |
| Nobody is worse while the freshness exceeds the approved point's by 0.1 | no revert | Harmed points were approved. Real processes stayed at 80 to 87. |
| The same, up to a ratio of 1.75 | no revert, but 11 of 13 harmed at a mean ratio of 1.20, with a limit of 1.25 | reverts to 97 |
| The freshness raises only the limit for harm | no revert, but 7 of 13 harmed, since the old point stays approved | reverts to 97 |
| **It raises both limits** | no revert, at most 2 of 13 harmed | reverts to 96 |
