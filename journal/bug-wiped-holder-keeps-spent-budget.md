# A wiped holder never contributes again, even with new samples

- State: open: a wiped node that has spent its privacy budget trains no shared encoder until it has more samples than before, even if all are new.
- Rank: 2
- Promises: P4, P5
- Scripts: `wiped_holder_keeps_spent_budget`
- Found by: an independent model that tested the fixes of the privacy budget
- Tests: `tests/sync/log/test_privacy_durability.py::test_wiped_holder_contributes_samples_that_it_has_never_exposed`

## How it showed

Both nodes of a pair were wiped, and the richer one got 190 new samples. The other fell from 50 to 28, against 44 in
0.3.0.

## Cause

It is a cost of [keeping the budget through a wipe](bug-privacy-budget-renewed.md): the account does not say on which
samples it was spent.

## Fix

None yet. The earlier leak was worse, so that fix stays.

## Cost

None.

## Attempts that failed

None.
