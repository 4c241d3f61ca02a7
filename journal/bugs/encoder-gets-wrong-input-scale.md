# An encoder gets raw readings that it cannot learn from, or normalised tokens

- State: fixed
- Rank: 1
- Promises: P100, P104
- Scripts: `positional_encoder_gets_raw_degrees`, `token_encoder_with_own_parameter_fails`, `centring_encoder_gets_raw_degrees`, `self_scaling_encoder_gets_normalised_readings`, `log_feature_selects_raw_readings`, `rms_norm_selects_raw_readings`, `median_signal_normalises_log_input`, `clamped_decibel_encoder_gets_normalised`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_declarations.py`, `tests/data/test_position_traces.py::test_long_drive_far_away_does_not_rescale_the_route`

## How it showed

With positions in degrees, an encoder with a positional embedding or Fourier features scored 11 instead of 92, with no
warning. A token encoder whose top module had a parameter answered 500. While fixing that, the built-in encoder was
found to get variable-length readings of about 1e-4 unscaled.

## Cause

The node judged by the argument of the first module with parameters. That argument need not derive from the readings,
the module may convert it itself, and a bounded function of any readings looks well scaled. If neither form was well
scaled, the raw one won.

## Fix

The node follows the readings through the operators to the first one that also takes a parameter. Raw readings must keep
a tenth of the normalised ones' signal there, which is the variance over rows that survives a small change of the input.
If neither form is well scaled, the one nearer to unit range wins.
That last rule applies to every `format_version` if outliers are why the normalised readings are not well scaled: 300 positions of a distant
drive had given the built-in encoder raw degrees.
If the encoder shrinks or enlarges well-scaled readings, as by centring a short trace, a gain of a power of 2 undoes that.

## Cost

A trained encoder must keep its inputs, so the rule needs `format_version = 4`. An existing fleet keeps the old rule
until it rolls that version out.

## Attempts that failed

Without the gain, the encoder that centres its trace fell from 60 on raw degrees to 8 on normalised ones. With it, it scores 95.

An encoder that converts powers to dB at first got normalised readings, and fell from 72 to 35. A logarithm now selects
the raw ones, and a parameter that is only an offset or a factor does not end the search.

Both rules were too wide: one appended logarithm or a trainable factor took an encoder from 85 to 55. They now need a
logarithm of all the values, and a frozen parameter. Raw readings also win if only they give finite outputs.

The mean signal alone gave raw readings to an encoder that starts with `RMSNorm`, although a few features dominated it.
The median counts too.
That took the logarithm of mostly quiet power bins from 91 to 48. The mean signal took scaled, clamped decibels from 79 to 44.
A logarithm now gets raw readings whatever their signal. So does an encoder that makes normalised ones constant,
or in which only raw ones reach unit range, even with a gain.
