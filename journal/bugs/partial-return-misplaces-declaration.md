# After a wipe, samples that return only in part can count as later than a declared change

- State: fixed, except for the ids under Limit
- Rank: 2
- Found by: [the first check of 0.6.0](../check-of-0.6.0-first.md)
- Tests: `tests/runtime/test_site_positions.py`, `tests/runtime/test_site_changes.py::test_move_keeps_its_position_if_the_last_samples_before_it_do_not_return_after_a_wipe`

## How it showed

A lone node had 300 samples from one request, and then a declared unit with the factor 0.01. After a wipe, only the first 150 were sent again.
The node took 106 of them for samples in the new unit, and scored 66 in place of 100 on requests in that unit, with status 200.
It scored 100 again once the other 150 had returned.

Before 9f6b8bc8, it sufficed that the last 8 samples before a declaration were missing, as feedback is after any wipe. A node with a declared move then scored 0 in place of 100.

## Cause

A declaration is located after the last of its anchors that the store has. The anchors are sparse, so the returned samples between that anchor and the next, missing one count as later.

## Fix

A declaration also names its earlier samples as up to 32 runs of ids: a prefix, and a range of numbers that ascended for at least 16 samples. Rows without ids, counters and Unix times are such runs.
It is located after the last stored sample of any run, which is exact for every part that returns. Each sample is searched once.

The first idea was to add anchors among the later samples. That is no more exact than the earlier anchors, and a declaration has no later sample when it is made.
A run ends at a step above 8 times its median. At first it did not, and the later ids 150 to 155 fell inside a run of 0 to 149 and 1000 to 1007.
A plain range of each prefix's numbers was rejected too: shuffled ids would put every later sample inside it.

## Limit

Ids in no order, and ISO timestamps, still depend on anchors. Those are now also 1/32 of the samples apart, so at most that share counts as later: 9 of the 300, in place of 106.
