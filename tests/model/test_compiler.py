from dataclasses import replace
from itertools import combinations
from unittest import mock

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model import compiler
from sheafmesh.model.network import NodeModel
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.recording import WeightStore
from sheafmesh.model.state import Member
from sheafmesh.model.validation import ALL_SENSORS
from sheafmesh.runtime.server.publication import get_general_signature
from sheafmesh.testbed.scenes import INPUT_SHAPES
from tests.model.compiled import Compilation, get_signature
from tests.model.support import CNN, build_config, build_position_config, render_samples, train_model
from tests.model.test_frozen import Encoder

WIDE_RADAR = EncoderDefinition(input_shape=INPUT_SHAPES["radar"], arguments={"hidden_sizes": [400, 400]})


def check_program(compilation, model, task, inputs):
    actual = compilation.get_program(model, task, inputs).run_steps(inputs)[0]
    np.testing.assert_allclose(actual, Predictor(compilation.config).predict(model, task, inputs), atol=1e-5)


@pytest.mark.parametrize("task", ["beam", "blockage"])
def test_program_equals_the_module_for_any_row_count_and_for_later_models(task):
    config = build_config(("camera", "radar", "position"), camera=CNN, radar=WIDE_RADAR)
    samples, inputs = render_samples(config, 60), render_samples(config, 7, seed=1).inputs
    samples.inputs["position"][:] *= 1000  # The input stage gets a state.
    inputs["position"][:] *= 1000
    inputs["radar"][4] = np.nan
    inputs["camera"][5] = 1e13
    compilation = Compilation(config)

    for round_count in (1, 3):
        model = train_model(config, samples, round_count)
        for indices in ([0], [1], [4], [0, 1, 2, 3], [3, 2, 6], [1, 2, 3, 4, 5], [3, 2, 1] * 7):
            rows = {sensor: readings[indices] for sensor, readings in inputs.items()}
            check_program(compilation, model, task, rows)


def test_program_for_incomplete_readings_masks_any_row_whichever_was_missing_at_its_recording():
    config = build_config(("radar", "position"))
    model, inputs = train_model(config, render_samples(config, 60), 1), render_samples(config, 12, seed=1).inputs
    inputs["radar"][-1] = 1e13
    compilation = Compilation(config)

    check_program(compilation, model, "beam", inputs)


def test_kernel_head_with_a_subset_of_the_sensors_gets_a_program():
    config = build_config(("radar", "position"))
    samples, inputs = render_samples(config, 100), render_samples(config, 2, seed=1).inputs
    samples.inputs["radar"][30:] = np.nan
    model = train_model(config, samples, 2)

    check_program(Compilation(config), model, "beam", inputs)


def scale_model(model, factor):
    encoders, private = (
        {name: array * factor for name, array in part.items()} for part in (model.encoders, model.private)
    )
    return replace(model, encoders=encoders, private=private)


@pytest.mark.parametrize("is_reload_broken", [False, True])
def test_model_of_the_same_structure_reuses_a_program_only_if_it_passes_the_check(is_reload_broken, monkeypatch):
    config = build_config(("camera", "radar", "position"), camera=CNN)
    model, inputs = train_model(config, render_samples(config, 200), 2), render_samples(config, 2, seed=1).inputs
    compilation = Compilation(config)
    check_program(compilation, model, "beam", inputs)
    if is_reload_broken:
        monkeypatch.setattr(WeightStore, "load_tensors", lambda *_: None)

    with mock.patch.object(compiler, "record_pass", wraps=compiler.record_pass) as record_pass:
        check_program(compilation, scale_model(model, 0.9), "beam", inputs)
    assert record_pass.called == is_reload_broken


def test_module_with_another_attribute_gets_no_earlier_program(monkeypatch):
    config = build_config(("position",))
    model, inputs = train_model(config, render_samples(config, 20), 1), render_samples(config, 1, seed=1).inputs
    compilation, initialize = Compilation(config), NodeModel.__init__
    check_program(compilation, model, "beam", inputs)

    def initialize_with_attribute(self, *arguments):
        initialize(self, *arguments)
        self.sensor = "other"

    monkeypatch.setattr(NodeModel, "__init__", initialize_with_attribute)

    with mock.patch.object(WeightStore, "load_tensors") as load_tensors:
        check_program(compilation, replace(model), "beam", inputs)
    load_tensors.assert_not_called()


@pytest.mark.parametrize("has_member", [False, True])
def test_general_program_equals_the_module_for_any_subset_of_the_sensors_and_any_dtype(has_member):
    config = build_config(("camera", "radar", "position"), camera=CNN)
    samples, inputs = render_samples(config, 100), render_samples(config, 5, seed=1).inputs
    samples.inputs["radar"][60:] = inputs["radar"][1] = inputs["position"][2] = np.nan
    model = train_model(config, samples, 2)
    if has_member:
        weights = dict.fromkeys(config.tasks, {ALL_SENSORS: 0.3, "position": 0.8, "radar": 0.0})  # noqa: RUF024
        model = replace(model, members=(Member(replace(train_model(config, samples, 1), config=config), weights),))
    loaded = Compilation(config).load_model(model, [get_general_signature(config)])

    for count, dtype in ((1, np.float16), (2, np.float32), (3, np.float64)):
        for sensors in combinations(config.sensors, count):
            rows = {sensor: inputs[sensor].astype(dtype) for sensor in sensors}
            for task in config.tasks:
                actual = loaded.find_substitute(task, get_signature(rows)).run_steps(rows)[0]
                np.testing.assert_allclose(actual, Predictor(config).predict(model, task, rows), atol=1e-5)


def test_module_that_branches_on_its_inputs_gets_no_program():
    config = build_position_config(Encoder, structure="branch")
    model, inputs = train_model(config, render_samples(config, 20), 1), render_samples(config, 1, seed=1).inputs

    assert Compilation(config).get_program(model, "beam", inputs) is None
