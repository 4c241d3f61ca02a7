# A node guesses the input scaling of an inherited encoder

- State: fixed; a scaling that 0.5.0 has guessed recovers once `fleet.toml` is converted
- Rank: 1
- Scripts: `wiped_node_gets_other_scaling`, `idle_sensor_keeps_raw_readings`, `undone_rollout_loses_inherited_scaling`, `well_scaled_node_gets_fleet_input_scale`, `repeated_upgrade_ignores_options`, `unlabelled_node_cannot_start`
- Found by: an independent model that tested upgrades, and one that tested the operator's tools
- Tests: `tests/migrations/test_encoders.py::test_node_without_a_stored_model_guesses_no_scaling`, `tests/cli/test_upgrade.py::test_sensor_without_readings_has_no_choice_and_follows_the_declaration`, `tests/cli/test_upgrade.py::test_raw_readings_that_release_0_5_0_gave_a_plain_encoder_are_normalised_again`, `tests/cli/test_upgrade.py::test_options_correct_a_converted_fleet_and_replace_a_stored_choice_only_on_request`, `tests/cli/test_upgrade.py::test_choice_outlasts_its_model`, `tests/cli/test_upgrade.py::test_choice_is_read_from_the_retained_model_of_an_open_rollout`, `tests/cli/test_upgrade.py::test_scaling_that_release_0_5_0_guessed_on_a_wiped_node_yields_to_the_declaration`

## How it showed

With an encoder that computes `x / 10`, a wiped node fell from 100 to 45. A node without readings of a sensor at its upgrade kept raw readings for good, and scored 32 from it.
An undone rollout gave a node another node's `input_scale`, or prevented its start.

## Cause

Releases 0.2.0 to 0.4.0 chose from each node's readings. The conversion guessed from the module with a later probe, took the absence of an input state for a
choice of raw readings, and read only the trained model. The next commit stored the guess as the node's choice.

## Fix

- Without a stored choice, only two kinds of module convert: one whose first layer gets all readings unchanged, and one that gets tokens. Any other is refused before the database changes, with the command that declares it.
- `migrations/scalings.py` reports raw readings only for a trained sensor whose stored readings needed a state. For a plain encoder they must also have about unit range,
  since no release chose raw readings for it otherwise. That rule also undoes what 0.5.0 stored for an idle sensor.
- A node whose readings needed no change gets no other node's `input_scale`.
- It reads the retained models too, and the node keeps its choices in `identity.key.scalings.json`.
- An encoder with a zero output layer gets a new log, so its scaling follows from the module alone, and all nodes name that log alike.
- `upgrade --normalization` corrects converted files, and `--replace-stored` overrides any stored choice.
- The guess of 0.5.0 depended on the module alone, so `find_guessed_normalization` repeats it. A stored scaling that equals it, and that this release has not read from an earlier
  release's records, is a `PossibleGuess`. It yields to another declaration, with a warning. Any other stored scaling stays, so a declaration that 0.5.0 guessed overrides no choice.

## Cost

More nodes need the conversion of `fleet.toml` before they start: each one without labelled readings of a sensor whose encoder changes them before its first layer.
That includes the running node of `unlabelled_node_cannot_start`, for which the changelog now has a step. `publish` refuses such a fleet until it is converted.
A real choice that 0.5.0 converted, and that equals its guess, also yields to another declaration. The node then has the scaling of the majority or of the operator.
The two cannot be distinguished: 0.5.0 rewrote the definition at its first commit, and its migration set no field that a new database lacks in every case.
While `fleet.toml` has an earlier format, nothing declares a scaling, so a guess stays until `sheafmesh upgrade`. Refusing to start would also stop each node whose guess or choice was right.
Repeating the probe of 0.4.0 on the node's readings would need no declaration, but about 300 lines of that release; it was not tried.
A new node normalises for a plain encoder even if the fleet's readings, of unit range together but not in each column, were left raw.
