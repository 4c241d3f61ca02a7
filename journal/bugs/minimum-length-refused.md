# User code that needs long readings of variable length is refused

- State: fixed
- Rank: 3
- Promises: P101, P104
- Scripts: `minimum_length_fails_probes`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_exported_sizes.py::test_encoder_that_needs_more_than_64_points_is_accepted`

## Resolution

`example_length` declares the length. See [the manifest](../encoder-manifest.md).

## How it showed

`enroll` refused an encoder with a kernel of 80, and a node did not start with an adapter that keeps the 16 highest
points, also under 0.3.0. Every real reading had 200 points. The script's failed export [is
fixed](export-fixes-sizes.md).

## Cause

Encoders are verified on 64 points and adapters on 8, before any sample exists.

## Fix

None. The manual now states those lengths.

## Cost

None.

## Attempts that failed

None was built. The probe also decides an encoder's layout and cost, so a setting for its length would be a new part of
the fleet's format.
