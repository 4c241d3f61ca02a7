# A smaller `input_shape` removes the programs

- State: fixed
- Rank: 2
- Scripts: `changed_input_shape_disables_programs`
- Found by: an independent model that tested serving
- Tests: `tests/model/test_program_coverage.py::test_format_of_an_earlier_input_shape_costs_no_other_its_program`

## How it showed

For 5 to 10 minutes after such a change, no request was answered without the trainer.

## Cause

The server still demanded the earlier format, whose error discarded all programs with the same sensors.

## Fix

The compiler validates each format by itself, and skips one that fails.

## Cost

None.
