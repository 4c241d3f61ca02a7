# A restart leaves an output with only its few recent labels

- State: fixed
- Rank: 2
- Promises: P63, P102
- Scripts: `restart_drops_rows_of_sparse_output`
- Found by: an independent model that tested the fixes
- Tests: `tests/data/test_sparse_outputs.py`

## How it showed

An output had 1,000 old labels, and 2 among the newest 17,000 rows. A restart took its R² from 100 to below 0.

## Cause

The loader looked for an output's older rows only if no loaded row had it.

## Fix

It looks for them if most loaded rows lack it, and separately for each output.

## Cost

A load with such an output reads up to 8,192 probes and twice as many further rows as fit the limits.
