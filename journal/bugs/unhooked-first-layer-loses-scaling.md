# An upgrade normalises the readings of an encoder that has trained on raw ones

- State: fixed
- Rank: 2
- Scripts: `wiped_node_gets_raw_tokens`
- Found by: an independent model that read the conversion of scalings
- Tests: `tests/migrations/test_encoders.py::test_scaling_is_not_evident_if_the_hooks_of_an_earlier_release_missed_the_first_layer`, `tests/cli/test_upgrade.py::test_raw_readings_stay_if_the_hooks_of_an_earlier_release_missed_the_first_layer`, `tests/migrations/test_encoders.py::test_tokens_that_the_hooks_of_an_earlier_release_missed_stay_normalized`

## How it showed

A real node of 0.3.0 trained an encoder whose first layers were a TorchScript module, on readings of 8 ± 5. It gave them to the encoder raw.
After the upgrade it normalised them, under the same digest. Its outputs, of up to 1.14, moved by up to 0.74, against 0.09 to 0.25 after a restart of 0.3.0. A pinned model was not affected.

## Cause

Under `format_version` 2 and 3, the probe used forward hooks. They miss a layer that is scripted, called with keyword arguments, or applied with `nn.functional`.
The probe then judged a later layer's input, which was well scaled, and chose raw readings. The conversion watches operators, so it saw a plain first layer, for which
no release chooses raw readings. It discarded the node's choice, and gave new and wiped nodes `auto`.

## Fix

For those versions, `auto` is evident only if the first hook gets the readings unchanged too, or no hook runs. The same node keeps `none`, and its outputs move by 0.14 to 0.28, against 0.12 to 0.22 after a restart of 0.3.0.

The hooks also missed a token lookup if the root module had a parameter, such as a position embedding, and so normalised its readings. The conversion gave a wiped node raw ones, and its accuracy
fell from 100 to 18. For such a module the hooked input now decides, unless it fails on normalised readings, from which it then cannot have trained.

## Cost

A node without a trained model of such an encoder needs the converted `fleet.toml` before it starts.
