# A resumed shard blames a node for the testbed's wipe

- State: fixed
- Rank: 2
- Promises: P163, P171
- Scripts: `resume_forgets_wiped_disk`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cluster/test_setup.py::test_resumed_agent_knows_that_the_disk_was_replaced`

## How it showed

The report had false `rollback` and `lost_sample` violations.

## Cause

Only the killed supervisor's memory knew of the wipe.

## Fix

A marker file records it until the next inspection.

## Cost

None.

## Attempts that failed

None.
