# A healthy node reports a drop of its live score

- State: open: A node without a known fault can briefly be `scoring badly`, by a `live_score_drop` of 33 to 69 points.
- Rank: 3
- Tests: none

## What is known

A model tested 100 real processes at 2cc251e1, and saved their statuses 14 times. Three nodes with no known fault had such a drop in one of those. It is neither reproduced nor diagnosed.
[The margin's study](live-score.md) measured false alerts in 0.8 to 4% of windows on correlated frames, which would be frequent in a fleet of that size.
