from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.acceleration import CALLS_BEFORE_RECORDING
from sheafmesh.model.kernels import KERNEL_BUILDERS
from sheafmesh.model.network import NodeModel
from sheafmesh.model.predictor import Predictor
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

    for round_count, call_count in ((1, CALLS_BEFORE_RECORDING), (3, 1)):
        model = train_model(config, samples, round_count)
        for indices in ([0], [1], [4], [0, 1, 2, 3], [3, 2, 6], [1, 2, 3, 4, 5], [5, 4, 3, 2, 1, 0]):
            rows = {sensor: readings[indices] for sensor, readings in inputs.items()}
            assert not repeat_prediction(predictor, executor, model, task, rows, call_count)


def test_each_new_model_is_checked_and_a_differing_program_is_not_served(executor, monkeypatch):
    config = build_config(("radar", "position"))
    samples, inputs = render_samples(config, 60), render_samples(config, 1, seed=1).inputs
    predictor = Predictor(config, executor)
    assert not repeat_prediction(predictor, executor, train_model(config, samples, 1), "beam", inputs)

    monkeypatch.setitem(KERNEL_BUILDERS, "relu", KERNEL_BUILDERS["abs"])

    assert repeat_prediction(predictor, executor, train_model(config, samples, 2), "beam", inputs)


def test_rare_format_gets_no_program(executor):
    config = build_config(("position",))
    model, inputs = train_model(config, render_samples(config, 20), 1), render_samples(config, 1, seed=1).inputs

    assert repeat_prediction(Predictor(config, executor), executor, model, "beam", inputs, CALLS_BEFORE_RECORDING - 1)


def test_module_that_branches_on_its_inputs_gets_no_program(executor):
    config = build_position_config(Encoder, structure="branch")
    model, inputs = train_model(config, render_samples(config, 20), 1), render_samples(config, 1, seed=1).inputs

    assert repeat_prediction(Predictor(config, executor), executor, model, "beam", inputs)
