# An encoder that takes the logarithm of powers far from 1 stops learning, and the score disappears

- State: fixed
- Rank: 1
- Promises: P100, P104, P112
- Scripts: `logarithm_unit_breaks_frozen_backbone`, `logarithm_unit_flaps_on_rare_zeros`, `logarithm_unit_breaks_decibel_threshold`
- Found by: the journal
- Tests: `tests/model/test_declarations.py::test_encoder_learns_from_powers_far_from_one`

## How it showed

With powers of about 1e-6 or 1,000, a lone node's newest model scored 37 to 70 after 100 rounds, in 12 simulated runs of three such encoders.
`held_out_score` was null at the end of five.

## Cause

The logarithm of the raw readings had a mean of 7 to 60, so a few steps made the encoder's outputs constant. Constant features
also looked like one long scene, which has no score.

## Fix

If the readings reach the outputs only through a logarithm, whose mean is over 4 and over 4 deviations, they are divided by
the power of 2 nearest to their median. That must change the logarithm only by an offset, and centre it, so an encoder that
clamps or centres it keeps its raw readings. The same runs give 81 to 86.

With constant features, the readings show which rows are independent.

## Cost

It needs `format_version = 4`. A node whose powers move by about four deviations changes its unit, as it would its offset.
An encoder that also uses the readings or their logarithm beside its first layer must still centre it itself.

## Attempts that failed

Centring for every encoder took a backbone that was pretrained on -80 dB from 93 to 45. An encoder with frozen or pretrained layers
keeps its unit, and so does one whose first layer's results would grow.

One zero among the probed readings refuted the offset, so the unit changed with each ingest, at a cost of up to 13 points. A tenth of
the values may now differ, and a unit stays while it centres the logarithm.

A threshold on the decibels beside the first layer fell from 65 to 37. All paths to the outputs must now cross that layer.
