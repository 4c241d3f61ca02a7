# A change from powers to beam indices fires the accuracy alert

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that tested learning
- Tests: `tests/node/test_live_score.py::test_change_from_powers_to_indices_causes_no_drop`

## How it showed

On real drives, the live score dropped by 39 to 51 points at an unchanged score of 97.

## Cause

An index counts only the best beam as a hit, and powers any beam within 1 dB.

## Fix

Top-1 accuracy does not depend on the label's form. The held-out score and the mean of the earlier live scores are converted towards it, by the live rows' larger fraction of indices,
before they are compared with the live score. The stored mean therefore keeps `top_1` and that fraction.

## Cost

After the change, a drop is measured from the lower top-1 accuracy, so a given loss takes more labels to show. A mean that release 0.5.0 stored has no `top_1` until its next update.
