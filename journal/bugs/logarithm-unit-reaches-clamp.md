# The unit of a logarithm moves a radar's peaks into the encoder's clamp

- State: fixed
- Rank: 2
- Promises: P100, P104
- Scripts: `logarithm_unit_saturates_clamp`, `unreached_clamp_disables_logarithm_unit`, `rare_peaks_reach_clamp`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_declarations.py::test_neither_zeros_nor_peaks_nor_earlier_readings_change_the_declared_scale`

## How it showed

An encoder that clamps its decibels at 0 scored 74, and 97 under 0.3.0.

## Cause

[An earlier fix](uncentred-logarithm-collapses.md) let a tenth of the values differ from an offset, to excuse zeros.
That also excused the peaks.

## Fix

The unit is raised until every value that follows the raw readings still follows them. The probed rows include the one
whose peak is at the 99th percentile.

## Cost

If that unit no longer centres the logarithm, the encoder keeps its raw readings. A higher peak can change the unit again.
The peaks of under 1% of the rows can still reach the clamp.

## Attempts that failed

Refusing the unit within 30 dB of a clamp took an encoder whose clamp no reading reached from 78 to between 38 and 69.
Sixteen evenly spaced rows missed peaks in 4% of the rows.
