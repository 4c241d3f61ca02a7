# Rare spikes keep a clamped logarithm from being centred

- State: fixed
- Rank: 2
- Promises: P100, P104
- Scripts: `rare_spikes_disable_logarithm_unit`, `rare_peaks_reach_clamp`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_declarations.py::test_neither_zeros_nor_peaks_nor_earlier_readings_change_the_declared_scale`

## Resolution

The unit is the declared `input_scale`, whatever the readings are. See [the manifest](../encoder-manifest.md).

## How it showed

With spikes in 8 of 500 rows, an encoder that clamps its decibels scored 36 to 59, in place of 79.

## Cause

No unit both centres the logarithm and [keeps the spikes below the clamp](logarithm-unit-reaches-clamp.md). The
encoder then gets raw readings.

## Fix

None. It is a regression of that fix, which stays: raw readings are what 0.3.0 gave this encoder, whereas clamped peaks
made another worse than in 0.3.0. The readings do not show whether peaks are signal or interference.

## Cost

None.

## Attempts that failed

Ignoring the clamp, and probing only 16 rows, each removed peaks that held the label.
