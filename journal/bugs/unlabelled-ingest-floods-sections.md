# Each ingest on a node without labels sends the sections again

- State: fixed
- Rank: 3
- Promises: P51
- Scripts: `unlabelled_ingest_floods_sections`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_section_traffic.py::test_unlabelled_samples_start_no_extra_rounds`

## How it showed

Ten requests a second gave 28 commits a round, and sections took 60% of the budget.

## Cause

A node without a model started a round at once for any new sample.

## Fix

Only a sample that can train does that.

## Cost

None.

## Attempts that failed

None.
