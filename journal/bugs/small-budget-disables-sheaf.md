# A budget under about 5,800 bytes silently turns beam sections off

- State: fixed
- Rank: 3
- Promises: P6, P119
- Scripts: `small_budget_disables_sheaf`, `fragments_starve_neighbours`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_section_traffic.py::test_accepted_budget_carries_beam_sections`, `tests/sheaf/test_fragments.py`

## How it showed

With `budget_bytes = 5000`, `sheaf_weight` stayed 0.

## Cause

A beam section takes about 810 bytes, and was dropped if that exceeded 14% of the budget.

## Fix

Such a section is sent in fragments, one in each of the link's turns.

## Cost

None at larger budgets. At small ones, a section takes several rounds for each neighbour, and a lost fragment loses it.

## Attempts that failed

At first, the links after a short last fragment lost their turns to empty messages. Of 8 neighbours, 2 or 3 never got a section.
