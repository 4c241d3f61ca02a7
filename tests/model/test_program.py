import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from sheafmesh.executor.program import MemoryLayout
from sheafmesh.model.recording import WeightStore, record_pass
from tests.model.compiled import run_recording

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
    "exponential": lambda x: ((40 * x).exp() + 1e-30).log() + (x.log().exp() + (x / 0).exp()),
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
    "group normalisation with channels last": lambda x: functional.group_norm(
        x.contiguous(memory_format=torch.channels_last), 2, MATRIX[0, :4], MATRIX[1, :4]
    ),
    "layer normalisation": lambda x: functional.layer_norm(x, (7,), MATRIX[0], MATRIX[1]) + x.std(1, keepdim=True),
    "batch normalisation": lambda x: functional.batch_norm(x, *MATRIX[:4, :4].abs() + 0.5),
    "activations": lambda x: sum(
        getattr(functional, name)(x)
        for name in ("elu", "hardsigmoid", "hardswish", "leaky_relu", "relu6", "silu", "softplus", "normalize")
    ),
    "gates": lambda x: functional.glu(x, 1) + functional.gelu(x, approximate="tanh").log_softmax(-1)[:, :2],
    "attention": lambda x: functional.scaled_dot_product_attention(x, x, x),
    "pooling": lambda x: (
        functional.avg_pool2d(x, 3, 2, 1)
        + functional.max_pool2d(x, 3, 2, 1)
        + functional.adaptive_avg_pool2d(x, (3, 4))
        + functional.adaptive_max_pool2d(x, (3, 4))
    ),
    "convolution over one axis": lambda x: functional.conv1d(x[:, :, 0], FILTERS[..., 0], MATRIX[0, :4], 2, 1),
    "columns": lambda x: x.index_copy(-1, (columns := torch.tensor([1, 2, 5])), -x.index_select(-1, columns)),
    "maximum": lambda x: (
        x.max(1).values + x.log().nan_to_num(-1).amin(1) + torch.ones_like(x).masked_fill(x > 0, 3)[:, 0]
    ),
    "no kernel": lambda x: functional.max_pool2d(functional.gelu(x), 2).cumsum(1),
}


def record_program(function, row_count, tensors, store):
    examples = {"x": np.zeros((row_count, *ROW_SHAPE), np.float32)}
    return record_pass(lambda inputs: [function(inputs["x"])], examples, tensors, store)


@pytest.mark.parametrize("row_count", [1, 6])
@pytest.mark.parametrize("name", FUNCTIONS)
def test_program_repeats_the_function_on_other_inputs(name, row_count):
    function, rng = FUNCTIONS[name], np.random.default_rng(0)
    program = record_program(function, row_count, [], WeightStore([]))

    inputs = [rng.standard_normal((count, *ROW_SHAPE), np.float32) for count in (row_count, 1, row_count + 2)]
    outputs = [run_recording(program, {"x": values}) for values in inputs]

    for values, actual in zip(inputs, outputs, strict=True):
        np.testing.assert_allclose(actual, function(torch.tensor(values)).numpy(), rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x if x.sum() > 0 else -x,
        lambda x: x[x > 0],
        lambda x: x * max(x.flatten().tolist()),
        lambda x: torch.tensor(np.sin(x)),
        lambda x: x * float(MATRIX.sum()),
    ],
)
def test_function_that_depends_on_the_values_is_refused(function):
    with pytest.raises(ValueError, match="by the inputs' values"):
        record_program(function, 1, [MATRIX], WeightStore([MATRIX]))


def test_log1p_is_accurate_over_the_whole_range_of_float32():
    program = record_program(torch.log1p, 1, [], WeightStore([]))
    values = np.random.default_rng(0).integers(2**32, size=(500, *ROW_SHAPE), dtype=np.uint32).view(np.float32)
    values.flat[:6] = 0, -1, -1 + 2**-24, np.inf, -np.inf, np.finfo(np.float32).max

    expected = torch.tensor(values).double().log1p().numpy()
    np.testing.assert_allclose(run_recording(program, {"x": values}), expected, rtol=5e-7)


def test_rsqrt_is_accurate_over_the_whole_range_of_float32():
    program = record_program(torch.rsqrt, 1, [], WeightStore([]))
    values = np.random.default_rng(0).integers(2**32, size=(50, *ROW_SHAPE), dtype=np.uint32).view(np.float32)
    values.flat[:5] = 0, -0.0, -1, np.inf, -np.inf

    expected = torch.tensor(values).double().rsqrt().numpy()
    np.testing.assert_allclose(run_recording(program, {"x": values}), expected, rtol=5e-7)


def test_memory_of_activations_does_not_grow_with_the_step_count():
    recordings = [record_program(nn.Sequential(*[nn.Softmax(1)] * count), 4, [], WeightStore([])) for count in (3, 30)]

    assert len({MemoryLayout([recording]).size_bytes for recording in recordings}) == 1


def test_programs_follow_the_weights_in_their_store_and_not_the_module():
    module = nn.Sequential(nn.Conv2d(4, 2, 1), nn.Linear(7, 40), nn.LayerNorm(40)).requires_grad_(False)
    tensors, values = list(module.parameters()), draw_tensor(3, *ROW_SHAPE)

    def function(x):
        weight = module[1].weight
        return (weight[:, 0] * 2).expand(len(x), 2, 6, 40).clone().add_(module(x) @ (weight @ weight.T).tanh() / 9)

    store = WeightStore(tensors)
    programs, expected = [record_program(function, count, tensors, store) for count in (1, 4)], function(values)
    for _ in range(2):
        for tensor in tensors:
            tensor.copy_(draw_tensor(*tensor.shape))
        for program in programs:
            np.testing.assert_allclose(run_recording(program, {"x": values.numpy()}), expected.numpy(), atol=1e-5)
        store.load_tensors(tensors)
        expected = function(values)
