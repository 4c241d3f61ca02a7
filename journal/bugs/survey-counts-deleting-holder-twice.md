# A survey counts a holder's labels from before and after its deletion

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_labels.py::test_holder_that_reports_before_and_after_its_deletion_counts_once`

## How it showed

Once, on real processes, the pool of a ledger gained 110 labels that no holder had, at a deletion's entry. They stayed, and raised that branch's order.

## Cause

A late survey repeats a holder. Equal fingerprints normally merge the two, but a deletion changes the fingerprint. The survey kept one report of that holder and both label counts, and the pool took the difference.

## Fix

A survey that drops a report for one with a later deletion record also drops its labels.

## Cost

None: it only compares the reports that it has. A holder with under a fifth of the labels sends no report, so it can still count twice for one entry.
