# The report page shows figures that were not measured

- State: fixed
- Rank: 3
- Promises: P168
- Scripts: none
- Found by: an independent model that tested the reports
- Tests: `tests/report/test_page.py::test_the_page_shows_what_was_not_measured`, `tests/report/test_absent_nodes.py::test_node_that_is_down_has_no_status_score`

## How it showed

The page drew disagreement through rounds without a probe, and left nodes out of its cards without saying so. A group's
failure hid the fleet's gap, a dead node kept its score, and 83.8% failed as 84%.

## Cause

Missing values were dropped or carried forward, and shares were rounded to integers.

## Fix

The line has gaps, cards count the omitted nodes, a group's failure has its own card with one decimal, and a node that
is down has no score.

## Cost

None.

## Attempts that failed

None.
