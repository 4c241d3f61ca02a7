from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.acceleration import CALLS_BEFORE_RECORDING
from sheafmesh.model.network import NodeModel
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.program import WeightStore
from sheafmesh.testbed.scenes import INPUT_SHAPES
from tests.model.support import CNN, build_config, build_position_config, render_samples, train_model
from tests.model.test_frozen import Encoder

WIDE_RADAR = EncoderDefinition(input_shape=INPUT_SHAPES["radar"], arguments={"hidden_sizes": [400, 400]})


@pytest.fixture
def executor():
    with ThreadPoolExecutor(1) as executor:
        yield executor


def repeat_prediction(predictor, executor, model, task, inputs, call_count=CALLS_BEFORE_RECORDING):
    """Check `call_count` predictions, wait for the recordings, and return whether the next one ran the module."""
    expected = Predictor(predictor._config).predict(model, task, inputs)
    for _ in range(call_count):
        np.testing.assert_allclose(predictor.predict(model, task, inputs), expected, atol=1e-5)
    executor.submit(int).result()
    predictor.predict(model, task, inputs)  # The check.
    with mock.patch.object(NodeModel, "forward", autospec=True, side_effect=NodeModel.forward) as forward:
        np.testing.assert_allclose(predictor.predict(model, task, inputs), expected, atol=1e-5)
    return forward.called


@pytest.mark.parametrize("task", ["beam", "blockage"])
def test_program_equals_the_module_for_any_row_count_and_for_later_models(task, executor):
    config = build_config(("camera", "radar", "position"), camera=CNN, radar=WIDE_RADAR)
    samples, inputs = render_samples(config, 60), render_samples(config, 7, seed=1).inputs
    samples.inputs["position"][:] *= 1000  # The input stage gets a state.
    inputs["position"][:] *= 1000
    inputs["radar"][4] = np.nan
    inputs["camera"][5] = 1e13
    predictor = Predictor(config, executor)

    for round_count in (1, 3):
        model = train_model(config, samples, round_count)
        for indices in ([0], [1], [4], [0, 1, 2, 3], [3, 2, 6], [1, 2, 3, 4, 5], [3, 2, 1] * 7):
            rows = {sensor: readings[indices] for sensor, readings in inputs.items()}
            assert not repeat_prediction(predictor, executor, model, task, rows)


def test_program_for_incomplete_readings_masks_any_row_whichever_was_missing_at_its_recording(executor):
    config = build_config(("radar", "position"))
    model, inputs = train_model(config, render_samples(config, 60), 1), render_samples(config, 12, seed=1).inputs
    inputs["radar"][-1] = 1e13
    predictor = Predictor(config, executor)

    assert not repeat_prediction(predictor, executor, model, "beam", inputs)


def test_kernel_head_with_a_subset_of_the_sensors_gets_a_program(executor):
    config = build_config(("radar", "position"))
    samples, inputs = render_samples(config, 100), render_samples(config, 2, seed=1).inputs
    samples.inputs["radar"][30:] = np.nan
    model = train_model(config, samples, 2)

    assert not repeat_prediction(Predictor(config, executor), executor, model, "beam", inputs)


def scale_model(model, factor):
    encoders, private = (
        {name: array * factor for name, array in part.items()} for part in (model.encoders, model.private)
    )
    return replace(model, encoders=encoders, private=private)


@pytest.mark.parametrize("is_reload_broken", [False, True])
def test_model_of_the_same_structure_reuses_a_program_only_if_it_passes_the_check(
    is_reload_broken, executor, monkeypatch
):
    config = build_config(("camera", "radar", "position"), camera=CNN)
    model, inputs = train_model(config, render_samples(config, 200), 2), render_samples(config, 2, seed=1).inputs
    predictor = Predictor(config, executor)
    assert not repeat_prediction(predictor, executor, model, "beam", inputs)
    if is_reload_broken:
        monkeypatch.setattr(WeightStore, "load_tensors", lambda *_: None)

    assert repeat_prediction(predictor, executor, scale_model(model, 0.9), "beam", inputs, 1) == is_reload_broken
    assert not repeat_prediction(predictor, executor, scale_model(model, 1.1), "beam", inputs)


def test_module_with_another_attribute_gets_no_earlier_program(executor, monkeypatch):
    config = build_config(("position",))
    model, inputs = train_model(config, render_samples(config, 20), 1), render_samples(config, 1, seed=1).inputs
    predictor, initialize = Predictor(config, executor), NodeModel.__init__
    assert not repeat_prediction(predictor, executor, model, "beam", inputs)

    def initialize_with_attribute(self, *arguments):
        initialize(self, *arguments)
        self.sensor = "other"

    monkeypatch.setattr(NodeModel, "__init__", initialize_with_attribute)

    with mock.patch.object(WeightStore, "load_tensors") as load_tensors:
        assert not repeat_prediction(predictor, executor, replace(model), "beam", inputs, 1)
    load_tensors.assert_not_called()


def test_rare_format_gets_no_program(executor):
    config = build_config(("position",))
    model, inputs = train_model(config, render_samples(config, 20), 1), render_samples(config, 1, seed=1).inputs

    assert repeat_prediction(Predictor(config, executor), executor, model, "beam", inputs, CALLS_BEFORE_RECORDING - 3)


def test_module_that_branches_on_its_inputs_gets_no_program(executor):
    config = build_position_config(Encoder, structure="branch")
    model, inputs = train_model(config, render_samples(config, 20), 1), render_samples(config, 1, seed=1).inputs

    assert repeat_prediction(Predictor(config, executor), executor, model, "beam", inputs)
