# Replacing random labels costs more than keeping them

- State: fixed
- Rank: 3
- Found by: CI on another CPU
- Tests: `tests/model/test_site_changes.py` and `tests/tasks/test_rotation.py`, since [declarations](../site-changes.md) replaced this mechanism

## How it showed

The test allows 2 points, and failed with 4 of 12 [perturbations](../test-kernels.md#perturbed-weights).

## Cause

An invalid label was replaced by the kernel mean of a sample of the other rows, which is wider than any measured label.

## Fix

It takes the label of the nearest valid row. Against the 800 correct rows alone, 300 further random labels cost, on eight seeds:

| replacement | mean | worst |
| --- | --- | --- |
| none | 0.5 | 1.0 |
| the mean of sampled rows (before) | 1.6 | 2.7 |
| that mean, with the weights to the fourth power | 1.4 | 2.3 |
| the nearest sampled row | 1.4 | 2.4 |
| **the nearest of all valid rows** | 0.5 | 1.0 |

## Cost

None was measured.
