# Beam sets miss their coverage if only some clients send their feedback late

- State: fixed
- Rank: 1
- Scripts: `batched_radio_loses_coverage`
- Found by: an independent model that tested the clients
- Tests: `tests/serving/test_beam_sets.py::test_coverage_holds_if_a_harder_client_has_later_feedback_or_more_rows`

## How it showed

One radio sent its feedback at once, and one with a harder road after every 100 frames. Their 95% sets covered 78%.

## Cause

The step followed the delay of the last 10 rows, so a batch's misses counted a 40th as much as the other radio's hits.

## Fix

All rows share a limit of the step, which follows the smallest recent steps. The script covers 94.7%. Synthetic streams of two clients, of which the second is harder, give these coverages:

| the second client | before | now |
| --- | --- | --- |
| Half of the requests, in batches of 30 | 90.7 | 94.8 |
| The same in batches of 100, after 10,000 requests | 72.7 | 95.0 |
| A tenth of the requests, in batches of 100, after 10,000 requests | 88.2 | 94.2 |
| 64 rows in every 50th request | 83.4 | 95.0 |

A limit that takes the smallest step at once failed: one feedback that was 2,750 requests late lowered the coverage after a shift to 76%. It now gives 94.4, against 95.2 without a limit.

## Cost

While over a 40th of the rows are late, the sets of all clients follow a shift at the pace of those. With batches of 300, the first 12,000 requests had 92.7.
