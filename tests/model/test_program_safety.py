"""A program equals its function on every call, or else it is not used."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.nn import functional

from sheafmesh.config import TaskDefinition
from sheafmesh.executor import kernels
from sheafmesh.model.recording import WeightStore
from sheafmesh.storage.types import SampleBatch
from tests.model import idioms
from tests.model.compiled import Compilation, run_recording
from tests.model.support import train_model
from tests.model.test_program import ROW_SHAPE, draw_tensor, record_program


def accumulate_in_place(x, weight):
    level = torch.zeros(x.shape)
    level += (x - level) / 2
    return level


def overwrite_constant(x, weight):
    result = x + (offset := torch.ones(7))
    return result * offset.add_(1)


def overwrite_derived_weight(x, weight):
    result = x + (offset := weight.sum())
    return result * offset.add_(1)


def write_through_out(x, weight):
    result = x + (target := torch.zeros(x.shape))
    return result + torch.mul(x, x, out=target)


@pytest.mark.parametrize(
    ("function", "reason"),
    [
        (accumulate_in_place, "overwrites"),
        (overwrite_constant, "overwrites"),
        (overwrite_derived_weight, "overwrites"),
        (write_through_out, "overwrites"),
        (lambda x, weight: x * weight.add_(x.mean()).sum(), "writes to a tensor of the module"),
        (lambda x, weight: x + torch.bernoulli(x.sigmoid()), "not known to be a pure function"),
    ],
)
def test_pass_that_cannot_be_repeated_is_refused(function, reason):
    weight = draw_tensor(3)

    with pytest.raises(ValueError, match=reason):
        record_program(lambda x: function(x, weight), 1, [weight], WeightStore([weight]))


@pytest.mark.parametrize(
    "function",
    [
        lambda x, weight: x + functional.pad(x, (0, 0, 0, -5)),
        lambda x, weight: functional.pad(x, (-1, 2)),
        lambda x, weight: functional.conv2d(x, weight.transpose(2, 3), padding=1),
        lambda x, weight: functional.conv2d(x, weight[:, :, ::2, 1:]),
    ],
)
def test_crops_and_strided_filters_follow_new_inputs_and_weights(function):
    weight, new_weight, values = draw_tensor(2, 4, 3, 3), draw_tensor(2, 4, 3, 3), draw_tensor(3, *ROW_SHAPE)
    program = record_program(lambda x: function(x, weight), 1, [weight], store := WeightStore([weight]))

    store.load_tensors([new_weight])

    np.testing.assert_allclose(run_recording(program, {"x": values.numpy()}), function(values, new_weight), atol=1e-4)


def test_check_rejects_a_wrong_kernel_although_the_examples_and_the_unit_hide_it(monkeypatch):
    config = idioms.build_config()
    samples = idioms.draw_samples(config, 60)
    config = replace(config, fleet=replace(config.fleet, tasks={"beam": TaskDefinition(factory="regression")}))
    readings = samples.inputs["sensor"]
    model = train_model(config, SampleBatch(samples.inputs, {"beam": 1e-6 * readings[:, 0, :1]}), 1)
    inputs = {"sensor": 0 * readings[:1]}
    assert Compilation(config).get_program(model, "beam", inputs)

    monkeypatch.setitem(kernels.KERNEL_BUILDERS, "relu", kernels.KERNEL_BUILDERS["abs"])

    assert Compilation(config).get_program(model, "beam", inputs) is None
