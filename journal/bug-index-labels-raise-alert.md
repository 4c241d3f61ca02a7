# A change from powers to beam indices fires the accuracy alert

- State: open
- Rank: 2
- Scripts: none
- Found by: an independent model that tested learning
- Tests: `tests/node/test_live_score.py::test_change_from_powers_to_indices_causes_no_drop`

## How it showed

On real drives, the live score dropped by 39 to 51 points at an unchanged score of 97.

## Cause

An index counts only the best beam as a hit, and powers any beam within 1 dB.
