# Copies can disagree at the bound behind failing links, or after a lost entry

- State: open: a holder behind failing links, or one whose entry was lost, can be over the disagreement threshold at the bound.
- Rank: 2
- Promises: P18, P59
- Scripts: none
- Found by: the journal
- Tests: `tests/sync/log/test_agreement_under_loss.py::test_copies_that_have_agreed_stay_equal_if_one_entry_is_delayed`

**Cause.** A holder serves an entry without knowing that the others have it (K10). The test shows that mechanism, not the
threshold.

**Attempts.** None aimed at this cause. After the changes to forks and budgets, `valley` with seed 8809 agreed after 29 rounds
against a bound of 67, in one run. Its seed 203, long seed 154 and audit seed 103 were not run again.
