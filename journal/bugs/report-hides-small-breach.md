# The report page hides a small breach, and names the wrong cause or budget

- State: fixed
- Rank: 3
- Found by: a review of the page in a browser
- Tests: the last four of `tests/report/test_page.py`

## How it showed

A run failed because "disagreement is 0.050" against "0.05", with no round or encoder. A heal was not judged because "another cut began before the bound",
although that cut had begun before the heal. A breach of `file_budget_bytes` marked the card of `budget_bytes`, with that budget's figures.

## Cause

Values had a fixed number of digits, the reason had no case for an overlapping fault, and one card stood for both budgets.

## Fix

A value gets as many digits as tell it from its limit. A heal's reason names the probe's round and encoder, or the earlier fault. Files have their own card. No verdict changes.

## Cost

None: only the page's text changes.
