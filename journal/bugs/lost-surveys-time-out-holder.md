# A holder behind failing links in series times out although it follows the log

- State: fixed
- Rank: 2
- Promises: C19
- Scripts: `lost_surveys_time_out_following_holder`
- Found by: an independent model that tested the log
- Tests: `tests/sync/log/test_agreement_under_loss.py::test_holder_behind_links_that_fail_in_turn_is_awaited_in_a_later_outage`

## How it showed

Four real nodes form a line, and its ends hold the sensor. For 36 rounds, the first and the last link failed in turn toward the sequencer, for 2 rounds each.
An outage of 8 rounds then took the copies to a disagreement of 0.235, against the threshold of 0.05.

`valley` with seed 405 was at 0.055 to 0.082 in rounds 125 to 150, from 7 entries into an outage on.

## Cause

A relay keeps an entry until the next link is up, but dropped a survey that it had not delivered by the next entry. So a holder could follow the log for 24 entries without any of its surveys arriving.
[The movement limit](copies-disagree-at-bound.md) then no longer waited for it, and the withheld rate moved the served weights at once.

With random updates, that run of `valley` removes four lidar holders in round 120, when they are 4 entries behind. Their last survey had arrived in round 96.

## Fix

A node keeps the confirmations of an undelivered survey, and adds them to its next one. It repeats none of the counts. A survey can therefore have more confirmations than holders.

The real nodes end at 0.000. With random updates, the sequencer of `valley` hears those holders in rounds 105, 110, 118 and 120, and still tracks them in round 126. That seed was not run again with training.

## Cost

A repeated confirmation takes about 6 bytes, within the survey's limit of 32. A dead holder's last one can arrive late, and its timeout starts then.
A relay of release 0.5.0 passes on no confirmations.
