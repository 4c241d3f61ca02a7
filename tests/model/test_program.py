import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from sheafmesh.model.program import Program

ROW_SHAPE = (4, 6, 7)
GENERATOR = torch.Generator().manual_seed(0)


def draw_tensor(*shape):
    return torch.randn(shape, generator=GENERATOR)


MATRIX, WIDE_MATRIX, FILTERS = draw_tensor(5, 7), draw_tensor(800, 168) / 20, draw_tensor(4, 4, 3, 2)
FUNCTIONS = {
    "arithmetic": lambda x: torch.sub(x * 3 + x / 2, -x, alpha=0.5).add(1, alpha=2),
    "in place": lambda x: x.sub_(1).mul_(x).relu_().add_(x.exp().log1p_(), alpha=3),
    "in place on a constant": lambda x: torch.ones(x.shape).add_(x).mul_(x),
    "in place on part of a constant": lambda x: torch.ones(len(x), 5, 6, 7)[:, 1:].add_(x),
    "powers": lambda x: (x.abs() + 1).rsqrt() + x.square() + 2**x + (x.abs() + 1).log().sqrt() + 1 / x.exp(),
    "bounds": lambda x: x.clamp(-0.5, 0.5) + x.clamp(max=0) + x.clamp_min(0.1).copysign(x) + x.tanh(),
    "selection": lambda x: x.where(x > 0, 2) + x.log().where(~x.log().isnan(), x).lerp(x, 0.3) + (x <= 1),
    "reductions": lambda x: x.sum(1) + x.sum((2, 3), True)[:, 0] + x.amax(1) + x.sum(-1, True)[:, 1] + x.mean(1),
    "softmax": lambda x: (100 * x).softmax(1) + x.softmax(-1) + x.sigmoid(),
    "products": lambda x: functional.linear(x, MATRIX, MATRIX[:, 0]) + x @ MATRIX.T + (x @ x.mT)[..., :5],
    "vector product": lambda x: x @ MATRIX[0],
    "scaled product": lambda x: torch.addmm(x[:, 0, 0, :5], x[:, 1, 1], MATRIX.T, beta=0.5, alpha=-2),
    "wide product": lambda x: functional.linear(x.flatten(1), WIDE_MATRIX, WIDE_MATRIX[:, 0]),
    "joins": lambda x: functional.pad(torch.stack([x, -x], 2), (1, 2, 0, 1), value=3).mul_(2),
    "concatenation": lambda x: torch.cat([x, torch.ones(x.shape), x.mT.reshape(x.shape)], -1),
    "casts": lambda x: (x.double() * 5).int().float() + (x * 5).div(2, rounding_mode="floor"),
    "convolution": lambda x: functional.conv2d(x, FILTERS, MATRIX[0, :4], stride=(2, 1), padding=(1, 2)),
    "dilated convolution": lambda x: functional.conv2d(
        x.contiguous(memory_format=torch.channels_last), FILTERS, None, 1, 0, 2
    ),
    "grouped convolution": lambda x: functional.conv2d(x, FILTERS[:, :2], groups=2),
    "group normalisation": lambda x: (
        functional.group_norm(x + 9, 2, MATRIX[0, :4], MATRIX[1, :4]) + functional.group_norm(x, 1)
    ),
    "no kernel": lambda x: functional.max_pool2d(functional.gelu(x), 2).cumsum(1),
}


@pytest.mark.parametrize("row_count", [1, 4])
@pytest.mark.parametrize("name", FUNCTIONS)
def test_program_repeats_the_function_on_other_inputs(name, row_count):
    function, rng = FUNCTIONS[name], np.random.default_rng(0)
    program = Program(lambda inputs: function(inputs["x"]), {"x": np.zeros((row_count, *ROW_SHAPE), np.float32)}, {})

    inputs = [rng.standard_normal((count, *ROW_SHAPE), np.float32) for count in (row_count, 1, row_count)]
    outputs = [program.run_steps({"x": values}) for values in inputs]

    for values, actual in zip(inputs, outputs, strict=True):
        np.testing.assert_allclose(actual, function(torch.tensor(values)).numpy(), rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x if x.sum() > 0 else -x,
        lambda x: x[x > 0],
        lambda x: x * max(x.tolist()[0]),
        lambda x: torch.tensor(np.sin(x)),
    ],
)
def test_function_that_depends_on_the_values_is_refused(function):
    with pytest.raises(ValueError, match="by the inputs' values"):
        Program(lambda inputs: function(inputs["x"]), {"x": np.ones((1, 3), np.float32)}, {})


def test_program_keeps_its_weights_when_the_module_gets_others():
    layer, values = nn.Sequential(nn.Linear(3, 3), nn.LayerNorm(3)), np.eye(3, dtype=np.float32)
    program, expected = (
        Program(lambda inputs: layer(inputs["x"]), {"x": values}, {}),
        layer(torch.tensor(values)).detach(),
    )

    for parameter in layer.parameters():
        parameter.data = torch.zeros(parameter.shape)

    np.testing.assert_allclose(program.run_steps({"x": values}), expected.numpy(), atol=1e-5)
