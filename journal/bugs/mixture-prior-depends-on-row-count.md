# A row without readings gets two answers from one mixture

- State: fixed
- Rank: 2
- Scripts: `mixture_prior_depends_on_row_count`
- Found by: an independent model that tested a new user's workflows
- Tests: `tests/model/test_program_coverage.py::test_row_without_readings_has_one_answer_for_any_sensors_of_its_request`

## How it showed

In a rollout with an added sensor, a position of NaN got different beams alone and among 20 rows.

## Cause

A member lost its weight for such a row only if the module had a sensor that the member lacked. The general program has all
of the node's sensors, and PyTorch's module only the request's.

## Fix

The rule compares the member's sensors with the node's.

## Cost

None.
