# An encoder of angles or differences silently gets normalised readings

- State: fixed
- Rank: 2
- Scripts: `periodic_encoder_gets_wrong_scale`
- Found by: the journal, and reproduced by an independent model
- Tests: `tests/model/test_required_declarations.py::test_angles_and_differences_need_a_declaration_but_stop_no_running_node`, `tests/cli/test_upgrade.py::test_enroll_refuses_an_encoder_of_angles_until_it_declares_its_readings`

## How it showed

An encoder that takes the sine and cosine of phases in radians scored 8, against 100 with `normalization = "none"`.

## Cause

The probes looked for constants, thresholds and logarithms, and such a module has none.

## Fix

`enroll` and `publish` refuse an undeclared encoder that passes unscaled readings to a periodic function, or subtracts them from each other. A node still starts with one, since 0.5.0 did.

## Cost

Such a fleet needs one more line before its next `enroll`. A factor below 16 before the sine, as in Fourier features, and a subtracted mean are still accepted.
