# A budget under about 5,800 bytes silently turns beam sections off

- State: open: a `budget_bytes` under about 5,800 is accepted, but no beam section is sent.
- Rank: 3
- Promises: P6, P119
- Scripts: `small_budget_disables_sheaf`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_section_traffic.py::test_accepted_budget_carries_beam_sections`

## How it showed

With `budget_bytes = 5000`, `sheaf_weight` stayed 0.

## Cause

A beam section takes about 810 bytes, and is dropped if that exceeds 14% of the budget.

## Fix

None yet. A refusal would stop fleets that run today at their upgrade, and saving the share over several rounds would
exceed 14% in one. Splitting a section over rounds would keep every promise.

## Cost

None.

## Attempts that failed

None.
