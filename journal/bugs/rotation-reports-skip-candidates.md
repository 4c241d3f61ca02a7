# `retained` and `local` models ignore a neighbour's report of an antenna turn

- State: fixed
- Rank: 1
- Promises: P113
- Scripts: `retained_model_ignores_rotation_report`
- Found by: an independent model that followed up leads
- Tests: `tests/node/test_candidate_inputs.py::test_every_fitted_candidate_gets_the_rotation_reports`

## How it showed

The score stayed at 0 after a turn.

## Cause

Only SHARED's trainer got the reports.

## Fix

Every candidate's trainer gets them. With one new label the score returns to 73.2 of 89.6 under `retained`, and 65.8 of
68.6 under `local`.
