# Causal attention gets no program

- State: fixed
- Rank: 3
- Scripts: `causal_attention_has_no_program`
- Found by: an independent model that tested a new user's workflows
- Tests: `tests/model/test_program_coverage.py::test_causal_attention_has_a_program`

## How it showed

The log gave a `TypeError` of a lambda as the reason.

## Cause

The operator's implementation lacked the positional arguments and the mask.

## Fix

It has both, and grouped queries. An operator that refuses its arguments is named in the log.

## Cost

None.
