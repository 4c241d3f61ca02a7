"""Programs exist wherever docs/reference/serving.md says so, and agree with PyTorch."""

from dataclasses import replace as replace_fields

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional

from sheafmesh.config import TaskDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import Member
from sheafmesh.model.validation import ALL_SENSORS
from sheafmesh.runtime.server.publication import get_general_signature
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import Task
from tests.model.compiled import Compilation, get_signature
from tests.model.support import build_config, build_position_config, render_samples, train_model


class MetricsTask(Task):
    output_size = 1

    def compute_metrics(self, predictions, labels):
        return {"score": 100 - np.abs(predictions - labels).mean()}


class AngleTask(MetricsTask):
    def compute_targets(self, labels):
        return np.hstack([np.cos(np.radians(labels)), np.sin(np.radians(labels))])

    def convert_outputs(self, outputs):
        return outputs[:, 1:].atan2(outputs[:, :1] + 3).rad2deg()


class InPlaceTask(MetricsTask):
    def convert_outputs(self, outputs):
        return outputs.mul_(2)


class BranchingTask(MetricsTask):
    """On the check's rows, it equals its unconverted outputs."""

    def convert_outputs(self, outputs):
        return 0 * outputs if outputs.max() > 1e6 else outputs


class NumpyTask(MetricsTask):
    def convert_outputs(self, outputs):
        return torch.from_numpy(2 * outputs.numpy())


class AttentionEncoder(nn.Module):
    def __init__(self, input_shape, embedding_size, key_head_count):
        super().__init__()
        self.key_head_count = key_head_count
        self.projection, self.output = nn.Linear(input_shape[1], 16), nn.Linear(8 * input_shape[0], embedding_size)

    def forward(self, readings):
        query, key = self.projection(readings).unflatten(2, (4, 4)).transpose(1, 2).split(2, dim=1)
        key = key[:, : self.key_head_count]
        values = functional.scaled_dot_product_attention(query, key, key, is_causal=True, enable_gqa=True)
        return self.output(values.flatten(1))


def load_general_program(config, model, inputs, other_signatures=(), compilation=None):
    signatures = sorted({get_general_signature(config), *other_signatures})
    return (compilation or Compilation(config)).load_model(model, signatures, inputs)


def assert_program_agrees(config, model, loaded, task, inputs):
    program = loaded.find_substitute(task, get_signature(inputs))
    assert program is not None
    expected = Predictor(config, torch.float64).predict(model, task, inputs)
    np.testing.assert_allclose(program.run_steps(inputs)[0], expected, atol=1e-3 * np.abs(expected).max())


@pytest.mark.parametrize(
    ("task_type", "has_program"),
    [(MetricsTask, True), (AngleTask, True), (InPlaceTask, True), (BranchingTask, False), (NumpyTask, False)],
)
def test_custom_task_costs_at_most_its_own_program(task_type, has_program):
    config = build_config(("position",), ("beam",))
    samples, inputs = render_samples(config, 60), render_samples(config, 7, seed=1).inputs
    tasks = config.fleet.tasks | {"custom": TaskDefinition(factory=f"{__name__}:{task_type.__name__}")}
    config = replace(config, tasks=("custom", "beam"), fleet=replace(config.fleet, tasks=tasks))
    labels = samples.labels | {"custom": np.linspace(0, 90, 60, dtype=np.float32)[:, None]}
    model = train_model(config, SampleBatch(samples.inputs, labels), 1)

    loaded = load_general_program(config, model, inputs)

    assert_program_agrees(config, model, loaded, "beam", inputs)
    if has_program:
        assert_program_agrees(config, model, loaded, "custom", inputs)
    else:
        assert loaded.find_substitute("custom", get_signature(inputs)) is None


@pytest.mark.parametrize("size_change", [-1, 1])
def test_format_of_an_earlier_input_shape_costs_no_other_its_program(size_change):
    config = build_config(("position",), ("beam",))
    model, inputs = train_model(config, render_samples(config, 30), 1), render_samples(config, 7, seed=1).inputs
    *shape, size = inputs["position"].shape
    obsolete = get_signature({"position": np.ones((*shape, size + size_change))})

    loaded = load_general_program(config, model, inputs, [obsolete])

    assert_program_agrees(config, model, loaded, "beam", inputs)
    assert loaded.get_program("beam", obsolete) is None


@pytest.mark.parametrize("key_head_count", [1, 2])
def test_causal_attention_has_a_program(key_head_count):
    config = build_position_config(AttentionEncoder, key_head_count=key_head_count)
    model, inputs = train_model(config, render_samples(config, 30), 1), render_samples(config, 7, seed=1).inputs

    assert_program_agrees(config, model, load_general_program(config, model, inputs), "beam", inputs)


@pytest.mark.parametrize("member_sensors", [("position",), ("radar", "position")])
def test_row_without_readings_has_one_answer_for_any_sensors_of_its_request(member_sensors):
    config, member_config = build_config(("radar", "position"), ("beam",)), build_config(member_sensors, ("beam",))
    member = replace_fields(train_model(member_config, render_samples(member_config, 20, 2), 1), config=member_config)
    model = train_model(config, samples := render_samples(config, 60), 1)
    model = replace_fields(model, members=(Member(member, {"beam": {ALL_SENSORS: 0.7}}),))
    inputs = {sensor: np.full_like(rows[:1], np.nan) for sensor, rows in samples.inputs.items()}

    loaded = load_general_program(config, model, samples.inputs)

    for sensors in (["position"], ["radar"], ["radar", "position"]):
        assert_program_agrees(config, model, loaded, "beam", {sensor: inputs[sensor] for sensor in sensors})


def add_cancelling_centres(model, magnitude):
    """Make two centres of each kernel head equal, with opposite coefficients. Their exact sum is 0."""
    private = {key: array.copy() for key, array in model.private.items()}
    for key, array in private.items():
        if key.startswith("kernel/") and "/centres/" in key:
            array[-1] = array[0]
        elif key.startswith("kernel/") and key.endswith("/coefficients"):
            array[:, 0], array[:, -1] = magnitude, -magnitude
    return replace_fields(model, private=private)


def test_kernel_head_that_float32_rounds_too_coarsely_has_a_program():
    config = build_config(("position",), ("beam",))
    model, inputs = train_model(config, render_samples(config, 300), 2), render_samples(config, 7, seed=1).inputs
    compilation = Compilation(config)

    for magnitude in (0, 1e6, 2e6, 0):
        changed = add_cancelling_centres(model, magnitude)
        assert_program_agrees(
            config, changed, load_general_program(config, changed, inputs, (), compilation), "beam", inputs
        )
