# Sweeps of an outage calibrate beam sets as hits

- State: fixed
- Rank: 2
- Scripts: `outage_sweeps_lower_beam_set_coverage`
- Found by: an independent model that tested the clients
- Tests: `tests/serving/test_feedback_state.py::test_sweeps_of_an_outage_do_not_calibrate`

## How it showed

With a third of a route in tunnels, 95% sets covered 73% of the other frames.

## Cause

Every beam of a sweep with one power is within the tolerance, so each set was a hit.

## Fix

Such a sweep does not calibrate.

## Cost

Calibration has fewer rows by those sweeps, so it takes longer to start.
