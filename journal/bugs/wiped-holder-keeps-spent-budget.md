# A wiped holder never contributes again, even with new samples

- State: fixed
- Rank: 2
- Promises: P4, P5
- Scripts: `wiped_holder_keeps_spent_budget`, `restored_readings_renew_budget`
- Found by: an independent model that tested the fixes of the privacy budget
- Tests: `tests/sync/log/test_privacy_durability.py::test_wiped_holder_contributes_samples_that_it_has_never_exposed`, `tests/sync/test_exposure.py`

## How it showed

Both nodes of a pair were wiped, and the richer one got 190 new samples. The other fell from 50 to 28, against 44 in
0.3.0.

## Cause

It was a cost of [keeping the budget through a wipe](privacy-budget-renewed.md): the account did not say on which
samples it was spent.

## Fix

The account keeps digests of the exposed readings, and locality-sensitive hashes of 16 of them. A holder's exposure is that of
the most exposed group among its present readings. That also holds after a deletion.

Sets of 200 readings that were recognised, of 30 trials each:

| readings | all new | one old | float16 | other units | half old, as float16 |
| --- | --- | --- | --- | --- | --- |
| 32 or 128 normal values, or simulated camera frames | 0 | 30 | 30 | 30 | 30 |
| uniform in a square | 1 | 30 | 30 | 30 | 28 |
| normal in a plane | 0 | 30 | 30 | 30 | 22 |
| on a line | 30 | 30 | 30 | 30 | 30 |

## Cost

Up to 2.7 kB per encoder in each commit of a holder that contributes, and in the file beside the identity. The digests are
shared by all earlier sets, so after many replacements a small part of an old set can go unnoticed.

## Attempts that failed

With a threshold of about two probes in any dimension, 21 of 30 new sets in a square were taken for old ones. The threshold now
follows the estimated dimension.

With one group for overlapping sets, 400 new rows displaced the digests of 40 old ones, which then got a new budget. The first
set now keeps its own group, and the later ones are sampled.
