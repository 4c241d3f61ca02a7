# A node that keeps a window of samples erases what absent holders taught

- State: fixed
- Rank: 1
- Promises: P63, P64, P109
- Scripts: `retention_erases_other_sites`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_withdrawn_shares.py::test_window_of_samples_withdraws_nothing_from_an_absent_holder`

## How it showed

While the holder with most labels was off, another replaced half of its 500 samples again and again. A third node lost
tens of points.

## Cause

Each turnover was subtracted from the branch's coverage, and the new samples added nothing, so the anchor was released.

## Fix

While holders are absent, replaced labels keep their share of the coverage, and relax the anchor only by the square of
their fraction of the weight. The script gives 63.8 and 58.5.

## Cost

While holders are absent, the shared encoder unlearns less of a small node's corrected labels.

## Attempts that failed

Keeping the coverage alone still lost 18 points.
