# After a wipe, samples that return only in part can count as later than a declared change

- State: open; fixed if the last sample of an earlier file or large batch returns
- Rank: 2
- Found by: [the first check of 0.6.0](check-of-0.6.0-first.md)
- Tests: the fixed case is `tests/runtime/test_site_changes.py::test_move_keeps_its_position_if_the_last_samples_before_it_do_not_return_after_a_wipe`; the open one has none

## How it showed

A lone node had 300 samples from one request, and then a declared unit with the factor 0.01. After a wipe, only the first 150 were sent again.
The node took 106 of them for samples in the new unit, and scored 66 in place of 100 on requests in that unit, with status 200.
It scored 100 again once the other 150 had returned.

Before 9f6b8bc8, it sufficed that the last 8 samples before a declaration were missing, as feedback is after any wipe. A node with a declared move then scored 0 in place of 100.

## Cause

A declaration is located after the last of its anchors that the store has. The anchors are sparse, so the returned samples between that anchor and the next, missing one count as later.

## What a fix needs

Anchors among the later samples too: rows that precede the first of those are then earlier. Until the position is exact, the status should have a problem.
