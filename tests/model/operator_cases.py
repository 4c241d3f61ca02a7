"""Calls of every operator that a program can run, with each of its options. Each takes two tensors of `SHAPE`."""

from functools import partial

import torch
from torch.nn import functional

SHAPE = (2, 4, 6, 8)
_GENERATOR = torch.Generator().manual_seed(0)
FILTERS, TABLE = torch.randn(4, 4, 3, 2, generator=_GENERATOR), torch.randn(8, 8, generator=_GENERATOR)
CHANNEL_VALUES = TABLE[:4, :4].abs() + 0.5
aten, attend = torch.ops.aten, functional.scaled_dot_product_attention

_UNARY_NAMES = """
    abs acos asin atan bitwise_not ceil clone cos deg2rad erf exp expm1 floor isinf isnan log log10 log1p log2
    logical_not nan_to_num neg rad2deg reciprocal relu round rsqrt sigmoid sign sin sqrt tan tanh
"""
_BINARY_NAMES = """
    add atan2 bitwise_and bitwise_or copysign div eq ge gt le logical_and logical_or lt mul ne pow remainder rsub sub
"""
_ACTIVATION_NAMES = "elu gelu glu hardsigmoid hardswish hardtanh leaky_relu silu softplus"


def _bind_first(function, *args, **kwargs):
    return lambda x, _: function(x, *args, **kwargs)


def _name_calls(function, *option_sets, args=()):
    """Return a case for each of `option_sets`."""
    return {f"{function.__name__}{args}{options}": _bind_first(function, *args, **options) for options in option_sets}


def _create_mask(values):
    """Return an attention mask in which the first query has no key."""
    return (values[..., :6] > 0) & (torch.arange(6) > 0)[:, None]


def _run_in_place(name, first, second):
    return getattr(first.clone(), f"{name}_")(second)


# PyTorch specifies the signs of their zeros.
SIGNED_CASES = {
    **{name: _bind_first(getattr(torch, name)) for name in _UNARY_NAMES.split()},
    **{name: getattr(torch, name) for name in _BINARY_NAMES.split()},
    **{
        f"{name} {number}": _bind_first(getattr(torch, name), number)
        for name in _BINARY_NAMES.split()
        for number in (0, -1, 2, 0.1, 0.5, -0.5)
        if not name.startswith(("atan2", "bitwise", "logical"))
    },
    **{f"{name}_": partial(_run_in_place, name) for name in ("add", "div", "lt", "mul", "pow", "remainder", "copy")},
    **{f"{name} alpha": partial(getattr(torch, name), alpha=-2) for name in ("add", "sub", "rsub")},
    **{f"div {mode}": partial(torch.div, rounding_mode=mode) for mode in ("floor", "trunc")},
    **{f"to {dtype}": _bind_first(torch.Tensor.to, dtype) for dtype in (torch.float16, torch.float32, torch.bool)},
    **_name_calls(torch.clamp, {"min": 0}, {"max": 0}, {"min": -1, "max": 1}, {"min": 2, "max": 1}),
    **_name_calls(torch.nan_to_num, {"nan": -0.0, "posinf": 2, "neginf": 3}),
    **_name_calls(torch.round, {"decimals": -1}),
    **_name_calls(torch.roll, {"shifts": 3}, {"shifts": (1, -2), "dims": (1, 3)}),
    **_name_calls(torch.flip, {"dims": (1, -1)}),
    **_name_calls(torch.cumsum, {"dim": 1}, {"dim": -1, "dtype": torch.float64}),
    **_name_calls(torch.sum, {"dim": 1}, {"dim": -1}),
    **_name_calls(functional.pad, {"pad": (1, 2, 0, 1), "value": 3}, {"pad": (-1, 2)}),
    "clamp_min": _bind_first(torch.clamp_min, 0),
    "clamp_max": _bind_first(torch.clamp_max, 0),
    "atan2 of a rectified value": lambda x, y: torch.atan2(x.relu(), y),
    "comparison with a double": lambda x, _: x == torch.tensor(0.1, dtype=torch.float64),
    "comparison with a float": lambda x, y: x <= y.float(),
    "integer remainder": lambda x, y: (x > 0).long() % (y > 0).long(),
    "integer part": lambda x, _: x.float().nan_to_num().clamp(-9, 9).long(),
    "where": lambda x, y: torch.where(x > y, x, y.float()),
    "masked_fill": lambda x, y: x.masked_fill(y > 0, 1),
    "fill": lambda x, y: x.clone().fill_(y[0, 0, 0, 0]),
    "out": lambda x, y: torch.sub(x, (result := y.clone()), out=result),
    "cat": lambda x, y: torch.cat([x, y.float()], -1),
    "stack": lambda x, y: torch.stack([x, y], 2),
    "repeat": lambda x, _: x.repeat(2, 1, 2, 1, 1),
    "reshape": lambda x, _: x.mT.reshape(2, -1),
    "contiguous": lambda x, _: x.mT.contiguous(),
    "index_select": lambda x, y: x.index_select(2, (y[0, 0, 0] > 0).long()),
    "index_copy": lambda x, y: x.index_copy(2, torch.tensor([4, 0, 3]), y[:, :, :3]),
    "gather": lambda x, y: x.gather(2, (y[:, :1, :, :3] > 0).long(), sparse_grad=True),
    "embedding": lambda x, y: functional.embedding((y > 0).long(), x[0, 0], 0, None, 2, True, True),
}

_AXES = {}, {"dim": 1}, {"dim": -1, "keepdim": True}, {"dim": (1, 3)}
CASES = SIGNED_CASES | {
    **{name: _bind_first(getattr(functional, name)) for name in _ACTIVATION_NAMES.split()},
    **{
        key: case
        for name in ("all", "amax", "amin", "any", "mean", "nansum", "std", "sum", "var")
        for key, case in _name_calls(getattr(torch, name), *_AXES).items()
    },
    **{
        key: case
        for name in ("argmax", "argmin", "max", "min", "prod")
        for key, case in _name_calls(getattr(torch, name), *_AXES[:3]).items()
    },
    **{
        f"{name} in float64": _bind_first(getattr(torch, name), 1, dtype=torch.float64)
        for name in ("mean", "nansum", "prod", "sum")
    },
    **{f"{name} correction": _bind_first(getattr(torch, name), 1, correction=2) for name in ("std", "var")},
    **{
        f"norm {order}": _bind_first(torch.linalg.vector_norm, order, -1, True)
        for order in (0, 1, 2, 3, -1, torch.inf, -torch.inf)
    },
    **_name_calls(functional.elu, {"alpha": 2}),
    **_name_calls(functional.gelu, {"approximate": "tanh"}),
    **_name_calls(functional.glu, {"dim": 1}),
    **_name_calls(functional.hardtanh, {"min_val": 0, "max_val": 2}),
    **_name_calls(functional.leaky_relu, {"negative_slope": 2}),
    **_name_calls(functional.softplus, {"beta": 2, "threshold": 1}),
    **_name_calls(torch.softmax, {"dim": 1}, {"dim": -1}),
    **_name_calls(torch.log_softmax, {"dim": 1}),
    **_name_calls(functional.adaptive_avg_pool2d, {"output_size": (4, 3)}),
    **_name_calls(functional.adaptive_max_pool2d, {"output_size": (4, 3)}),
    **_name_calls(
        functional.avg_pool2d,
        {},
        {"stride": (1, 2), "padding": 1},
        {"padding": 1, "count_include_pad": False},
        {"stride": 1, "padding": 1, "divisor_override": 1},
        args=(3,),
    ),
    **_name_calls(functional.max_pool2d, {}, {"stride": 1, "padding": 1}, {"stride": 4, "dilation": 2}, args=(2,)),
    "avg_pool2d with ceil_mode and whole windows": _bind_first(functional.avg_pool2d, 2, 2, 1, True),
    "max_pool2d with ceil_mode and whole windows": _bind_first(functional.max_pool2d, 2, 2, 0, 1, True),
    **_name_calls(functional.layer_norm, {}, {"eps": 0.5}, args=((6, 8),)),
    "sum in integers": lambda x, _: x.float().nan_to_num().clamp(-9, 9).sum(1, dtype=torch.int64),
    "maximum": torch.maximum,
    "minimum": torch.minimum,
    "clamp by tensors": lambda x, y: x.clamp(y, y.flip(0)),
    "scaled elu": _bind_first(aten.elu, 2, 3, 0.5),
    "lerp": lambda x, y: x.lerp(y, y.flip(0)),
    **{f"lerp {weight}": partial(torch.lerp, weight=weight) for weight in (0, 0.3, 1)},
    "dot": lambda x, y: x[0, 0, 0] @ y[0, 0, 0],
    "mv": lambda x, y: x[0, 0] @ y[0, 0, 0],
    "mm": lambda x, y: x[0, 0] @ y[0, 0].T,
    "bmm": lambda x, y: x[0] @ y[0].mT,
    "linear": lambda x, _: functional.linear(x, TABLE, TABLE[0]),
    **{
        f"{name} beta={beta}": case
        for beta in (0, 0.5)
        for name, case in {
            "addmm": lambda x, y, beta=beta: torch.addmm(x[0, 0], y[0, 0], TABLE, beta=beta, alpha=-2),
            "addmv": lambda x, y, beta=beta: torch.addmv(x[0, 0, 0], TABLE, y[0, 0, 0], beta=beta, alpha=-2),
            "baddbmm": lambda x, y, beta=beta: torch.baddbmm(x[0], y[0], TABLE.expand(4, 8, 8), beta=beta, alpha=-2),
        }.items()
    },
    "convolution": _bind_first(functional.conv2d, FILTERS, TABLE[0, :4], (2, 1), (1, 2)),
    "dilated and grouped convolution": _bind_first(functional.conv2d, FILTERS[:, :2], None, 1, 1, 2, 2),
    "affine layer_norm": _bind_first(functional.layer_norm, (8,), *TABLE[:2]),
    "group_norm": _bind_first(functional.group_norm, 2, *CHANNEL_VALUES[:2], 0.5),
    "batch_norm": _bind_first(functional.batch_norm, *CHANNEL_VALUES, False, 0.3, 0.5),
    "attention": lambda x, y: attend(x, y, y),
    "causal attention": lambda x, y: attend(x, y[:, :2], y[:, :2], is_causal=True, scale=0.1, enable_gqa=True),
    "attention with a scale of 0": lambda x, y: attend(x, y, y, scale=0.0),
    "attention over values that are all NaN": lambda x, y: attend(x, y, y * torch.nan, _create_mask(y)),
    "attention without a key": lambda x, y: attend(x, y, y, _create_mask(y)),
}

# They get no program, since their steps lack an option or a result.
UNSUPPORTED_CASES = {
    **_name_calls(functional.avg_pool2d, {"ceil_mode": True}, args=(4,)),
    **_name_calls(functional.max_pool2d, {"ceil_mode": True}, {"return_indices": True}, args=(4,)),
    **_name_calls(functional.adaptive_max_pool2d, {"return_indices": True}, args=(2,)),
    "use of pooling indices": lambda x, _: functional.max_pool2d(x, 2, return_indices=True)[1] + 1,
    "statistics of a normalisation": _bind_first(torch.native_layer_norm, (8,), None, None, 0.1),
    "batch statistics": _bind_first(functional.batch_norm, None, None, training=True),
    "transposed convolution": _bind_first(functional.conv_transpose2d, FILTERS, None, 2, 0, 1),
    "product without its factors": lambda x, y: torch.addmm(x[0, 0], y[0, 0], TABLE, alpha=0),
    "narrow by a tensor": lambda x, y: x.narrow(1, (y[0, 0, 0, 0] > 0).long(), 1),
}
