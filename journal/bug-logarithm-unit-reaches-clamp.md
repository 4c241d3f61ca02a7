# The unit of a logarithm moves a radar's peaks into the encoder's clamp

- State: fixed
- Rank: 2
- Promises: P100, P104
- Scripts: `logarithm_unit_saturates_clamp`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_logarithm_encoders.py::test_unit_does_not_move_peaks_into_a_clamp`

## How it showed

An encoder that clamps its decibels at 0 scored 74, and 97 under 0.3.0.

## Cause

[An earlier fix](bug-uncentred-logarithm-collapses.md) let a tenth of the values differ from an offset, to excuse zeros.
That also excused the peaks.

## Fix

A unit is refused if a value that follows the raw readings would stop following them, within a further factor of 1,024.

## Cost

Such an encoder keeps its raw readings, and must centre its logarithm itself. One whose clamp at 30 dB no reading reached
scored 75.5 in place of 80, in one run.

## Attempts that failed

None.
