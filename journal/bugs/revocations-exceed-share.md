# Revocation messages take more than 15% of the budget

- State: fixed
- Rank: 3
- Promises: P51
- Scripts: `revocations_exceed_budget_share`
- Found by: an independent model that tested security
- Tests: `tests/mesh/test_reply_limits.py::test_revocations_spread_within_their_share_of_the_budget`

## How it showed

100 revocations took 16.5% of a round's budget. In the test, a hub with nine leaves took 20%, and a node with a budget of 12,000 bytes 24%.

## Cause

The limit was compared before a message was charged, and digests were not charged.

## Fix

A message is sent only if it fits, and the digests in hellos have a reserved part of the share. An answer that does not fit waits, in
the order of the requests. The script measures 14.6%. One BUCKETS message of 591 bytes is always allowed, which exceeds the share of
a budget below 3,940 bytes.

## Cost

None measured. On the virtual network 400 keys take 18 rounds, as before, and two overlapping sets of 287 take 14 in place of 18.

## What failed

Dropping the answers that did not fit, as before. The window is slightly longer than a round, so the next hello found it still full,
and every second round was idle. The overlapping sets took 26 rounds.
