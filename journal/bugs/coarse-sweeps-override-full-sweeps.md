# Sweeps on a fixed grid of beams outvote the full sweeps

- State: fixed
- Rank: 1
- Promises: C104, C41
- Scripts: `coarse_sweeps_override_full_sweeps`
- Found by: an independent model that tested the core
- Tests: `tests/tasks/test_partial_sweeps.py::test_sweeps_on_a_fixed_grid_do_not_pull_the_targets_toward_it`, `test_full_sweeps_of_other_directions_complete_no_sweep`

## How it showed

A node had 500 full sweeps of DeepSense 6G scenario 1. Its radio then measured every eighth beam in nine frames of ten. The score fell from 93 to 69,
and two thirds of the picks were beams of that grid.

## Cause

The interpolation of a partial row peaks near its strongest measured beam, and the target sharpens that peak. With a fixed grid the error is a bias.

## Fix

If a beam beside the strongest one is unmeasured, `tasks/beam/templates.py` takes the missing powers from the four full sweeps that best fit the measured
ones. They must fit, and agree on a peak; otherwise the row is interpolated as before. The recorded case now ends at 91.0 from 93.1, and the synthetic one at 99.8 from 99.2 (one run each).

## Cost

Two matrix products with at most 1,024 full sweeps, for such rows only. It was not timed.

## What remains

- A node without any full sweep still picks near its grid.
- The status counts an unmeasured pick as a miss, as docs/reference/tasks.md says. It showed 26 and 34 in those runs.

## Attempts that failed

The first fix had no limit on the peak. A tester showed that a report of the two strongest beams fits the side lobes of any template, which then moved its best beam
(`full_sweeps_move_best_beam_of_strongest_reports`). The peak must now be nearer to the strongest measured beam than any other measured beam is.
