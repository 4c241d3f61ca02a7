# `resume` drops a log's new rows after partial sweeps

- State: fixed
- Rank: 2
- Scripts: `resume_drops_new_rows_after_partial_sweeps`
- Found by: an independent model that tested the fixes of upgrades
- Tests: `tests/storage/test_earlier_files.py::test_resumed_log_pairs_full_sweeps_before_the_samples_whose_partial_sweep_was_discarded`

## How it showed

With a store of 0.2.0, `--equal-rows=resume` exited with 0 and dropped 50 of 100 new rows.

## Cause

A row's digest without its label could be tried before its own. A full sweep then paired with the sample of a discarded one.

## Fix

`find_digested_samples` tries the layouts with the most arrays first.

## Cost

None.
