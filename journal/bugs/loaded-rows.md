# A start loads unusable rows in place of usable ones, or decodes the whole store

- State: fixed
- Rank: 1
- Promises: P86, P102
- Scripts: `unusable_rows_displace_usable_at_start`, `repeated_readings_stall_deletion`
- Found by: an independent model that tested storage
- Tests: `tests/data/test_retention.py::test_unusable_rows_displace_nothing`, `tests/data/test_retention.py::test_load_decodes_a_bounded_part_of_a_store_of_repeats`, `tests/runtime/test_sample_reload.py::test_commits_continue_while_the_samples_are_reloaded`

## How it showed

After 17,000 readings of 3.4e38, a restart lost the heads. With 1,500,000 repeats, each deletion stopped commits for 12
s.

## Cause

The loader had rules of its own: unusable rows counted towards its limit, and repeats did not.

## Fix

It uses the buffer's test of a usable row. If a task has more rows than fit, it finds the scenes of up to 8,192 evenly
spaced ones, and skips the parts of the store between surplus repeats.
A running node loads on a thread of its own, and commits between the reads.

## Cost

A store beyond the buffer's size is decoded up to three times as far as before. Drives that are shorter than the probes'
spacing, among far more parked rows, may be missed at a start. Unusable rows are still all decoded.
