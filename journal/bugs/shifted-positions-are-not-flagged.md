# Most positions with an offset are not out of distribution

- State: open: `is_out_of_distribution` flags only 27 to 51% of the positions that are shifted by one standard deviation, at three of four real sites.
- Rank: 2
- Scripts: none
- Found by: [the study of the radio loop](../radio-loop.md#out-of-distribution-readings)
- Expected to fail: `tests/serving/test_shifted_positions.py`

## How it showed

[The beam sets' study](../../docs/operations/radio.md#beam-sets-at-95) adds one standard deviation to each coordinate. In the first round, the flag is true for 27, 33 and 51% of the rows at three sites.
On the test's straight road it is true for 22.5%.

## Cause

The flag compares each row alone with its nearest sample. The test's offset moves a position along the road, so most rows equal a valid position that has another beam.
The real sites probably fail for the same reason.

## What a fix needs

No rule for a single row can flag such a position. It needs the distribution of recent requests, or their labels.

## Attempts that failed

Flagging a row if any of the last 16 or 64 was an outlier flags 37% or 82% of the test's shifted positions. That misses the test's 90%, and one user off the road would flag every other user's requests.

Flagging all rows while a tenth of the last 256 are outliers, and a tenth of the samples are far from all of those, flags 94% of the shifted positions and none of the unshifted.
But it flags every valid request if the traffic uses three quarters of the road and a fifth of it is off the road, since that gives the same two fractions.
