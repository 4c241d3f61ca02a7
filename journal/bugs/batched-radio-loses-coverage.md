# Beam sets miss their coverage if only some clients send their feedback late

- State: fixed
- Rank: 1
- Scripts: `batched_radio_loses_coverage`, `few_late_feedbacks_slow_beam_sets`
- Found by: an independent model that tested the clients
- Tests: `tests/serving/test_beam_sets.py::test_coverage_holds_if_a_harder_client_has_later_feedback_or_more_rows`, `::test_few_late_feedbacks_do_not_delay_the_response_of_the_others_to_a_shift`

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

## The limit slowed all clients

An independent model that tested this fix found that one late feedback in 20 then delayed the response to a shift: the next 1,000 requests had 88%, against 93% without the limit.
The part of a step beyond the limit now goes to a term that only widens the sets, and decays over 1,000 rows. That script covers 91.5%, and the first one 95.5%.

| synthetic streams, two seeds | no limit | the limit alone | now |
| --- | --- | --- | --- |
| One feedback in 20 is 1,000 requests late: the 300 and the 1,000 requests after a shift | 86.3, 92.2 | 72.7, 87.5 | 86.2, 91.3 |
| The harder client sends batches of 100: requests 2,500 to 3,500 | 70.2 | 95.0 | 94.9 |
| The easier client sends them: the same, and the mean number of beams | 96.9, 16.5 | 95.1, 13.0 | 96.3, 15.8 |

A decay over 200 rows gave only 89.1 for the 1,000 requests.

## Cost

The last row's sets are a fifth larger than they need to be. While over a 40th of the rows are late, all sets shrink at the pace of those. With batches of 300, the first 12,000 requests had 92.7.
