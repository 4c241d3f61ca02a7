# Two holders against two report no dispute

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that tested the core, by reading
- Tests: `tests/sync/log/test_tally.py::test_digests_without_a_majority_are_a_dispute`, `tests/sync/log/test_faulty_nodes.py::test_two_holders_against_two_report_a_dispute`

## Cause

An entry had `is_disputed` only if the most frequent digest had one vote. Two pairs of holders with different weights had no quorum and no dispute, so nobody was told.

## Fix

A survey is a dispute if its digests differ and none has most of the votes.

## Cost

In a dispute, every holder repeats its replay at every fourth entry.
