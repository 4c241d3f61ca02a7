# A holder that deleted samples and left hides another holder's deletion

- State: fixed
- Rank: 2
- Promises: P109
- Scripts: `departed_holder_hides_deletion`
- Found by: the journal, and reproduced by an independent model
- Tests: `tests/sync/log/test_withdrawn_shares.py::test_departed_holder_hides_no_later_withdrawal`

## How it showed

The log anchored itself to the encoder of the deleted labels.

## Cause

A branch compared the surveys' total of withdrawals with its highest value, from which the departed holder's part was
missing.

## Fix

Surveys also carry the weight withdrawn in each holder's last 32 updates, and a branch subtracts the larger of the two
increases.

## Cost

One more integer in each survey and entry. After such a departure, withdrawals that are over 32 rounds apart do not add
up.
