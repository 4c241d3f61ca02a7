"""ATen operators in NumPy, for the operators and dtypes that `kernels.py` lacks.

A function takes the operator's arguments, and returns its result in any dtype. One that gets an overload or an option
which it does not implement raises an exception or gives another result, so its program fails the check.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from functools import partial, reduce
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.lib.stride_tricks import sliding_window_view

from sheafmesh.executor.native import Array

# Abramowitz and Stegun, formula 7.1.26. Its absolute error is below 1.5e-7.
_ERF_SCALE, _ERF_COEFFICIENTS = 0.3275911, (1.061405429, -1.453152027, 1.421413741, -0.284496736, 0.254829592)


class Operation(Struct, frozen=True):
    """A step that stores the result of `NUMPY_OPERATORS[name]` in the first of `results`, or a tuple in several."""

    name: str
    results: list[Array]
    arguments: list[Any]
    options: dict[str, Any]

    def __call__(self) -> None:
        with np.errstate(all="ignore"):
            try:
                values = NUMPY_OPERATORS[self.name](*self.arguments, **self.options)
            except (TypeError, ValueError) as error:
                raise ValueError(
                    f"the operator {self.name} has no implementation for these arguments: {error}"
                ) from error
            for result, array in zip(self.results, values if isinstance(values, tuple) else [values], strict=False):
                np.copyto(result, array, "unsafe")

    @property
    def arrays(self) -> Iterator[Array]:
        """The results, and then the arrays among the arguments."""
        for value in (*self.results, *self.arguments, *self.options.values()):
            yield from (
                item for item in (value if isinstance(value, list) else [value]) if isinstance(item, np.ndarray)
            )


def _reduce_axes(function: Any, values: Array, axes: Any = None, keepdim: bool = False, **options: Any) -> Any:
    return function(values, axis=(tuple(axes) or None) if isinstance(axes, list) else axes, keepdims=keepdim, **options)


def _compute_spread(function: Any, *arguments: Any, correction: float = 1, **options: Any) -> Any:
    return _reduce_axes(function, *arguments, ddof=correction, **options)


def _verify_indices(indices: Array) -> Array:
    """Return `indices`. NumPy would count a negative one from the end, where PyTorch raises."""
    if (indices < 0).any():
        raise IndexError(f"index {indices.min()} is negative")
    return indices


def _compute_erf(values: Array) -> Any:
    ratio = 1 / (1 + _ERF_SCALE * np.abs(values))
    series = reduce(lambda total, coefficient: (total + coefficient) * ratio, _ERF_COEFFICIENTS, 0 * ratio)
    return np.copysign(1 - series * np.exp(-values * values), values)


def _compute_gelu(x: Array, approximate: str = "none") -> Any:
    if approximate == "tanh":
        return x / 2 * (1 + np.tanh(math.sqrt(2 / math.pi) * (x + 0.044715 * x * x * x)))
    return x / 2 * (1 + _compute_erf(x / math.sqrt(2)))


def _compute_sigmoid(values: Array) -> Any:
    return 1 / (1 + np.exp(-values))


def _compute_log_softmax(values: Array, axis: int, _half_to_float: bool = False) -> Any:
    values = values - values.max(axis, keepdims=True)
    return values - np.log(np.exp(values).sum(axis, keepdims=True))


def _compute_attention(
    query: Array,
    key: Array,
    value: Array,
    dropout_p: float = 0,
    is_causal: bool = False,
    attn_mask: Any = None,
    scale: Any = None,
) -> Any:
    if dropout_p:
        raise ValueError(f"dropout_p = {dropout_p} is not implemented")
    if (group_size := query.shape[-3] // key.shape[-3]) > 1:
        key, value = key.repeat(group_size, -3), value.repeat(group_size, -3)
    logits = query @ key.mT * (scale or query.shape[-1] ** -0.5) + (0 if attn_mask is None else attn_mask)
    if is_causal:
        logits = np.where(np.tri(*logits.shape[-2:], dtype=np.bool_), logits, -np.inf)
    return np.exp(_compute_log_softmax(logits, -1)) @ value


def _divide_values(first: Array, second: Any, rounding_mode: str | None = None) -> Any:
    if rounding_mode == "floor":
        return first // second
    return np.trunc(first / second) if rounding_mode else first / second


def _pad_values(values: Array, widths: Sequence[int], value: float = 0) -> Array:
    """`widths` has a pair for each of the last axes, the last first. A negative one crops."""
    pairs = np.reshape([*widths, *[0] * (2 * values.ndim - len(widths))], (-1, 2))[::-1]
    kept = tuple(slice(-low, size + high) for size, (low, high) in zip(values.shape, pairs.clip(max=0), strict=True))
    return np.pad(values[kept], pairs.clip(min=0), constant_values=value)


def _slide_windows(values: Array, axis_count: int, options: Sequence[Any], fill_value: float) -> Array:
    """Return (..., *positions, *window) over the last axes. `options` are the sizes, strides, padding and dilation."""
    sizes, strides, padding, dilation = (np.broadcast_to(item, axis_count) for item in options)
    padded = _pad_values(values, padding[::-1].repeat(2).tolist(), fill_value) if padding.any() else values
    axes: Any = range(-axis_count, 0)
    windows = sliding_window_view(padded, tuple((sizes - 1) * dilation + 1), axes)
    index: Any = (..., *(slice(None, None, step) for step in (*strides, *dilation)))
    return np.asarray(windows[index])


def _convolve_images(images: Array, filters: Array, bias: Array | None, *options: Any) -> Any:
    *geometry, is_transposed, _, group_count = options
    if is_transposed:
        raise ValueError("a transposed convolution is not implemented")
    windows = _slide_windows(images, axis_count := filters.ndim - 2, [filters.shape[2:], *geometry], 0)
    columns = np.moveaxis(windows, range(2, filters.ndim), range(-axis_count, 0))
    matrices = columns.reshape(len(images), group_count, filters[0].size, -1)
    outputs = (filters.reshape(group_count, -1, filters[0].size) @ matrices).reshape(len(images), len(filters), -1)
    return (outputs if bias is None else outputs + bias[:, None]).reshape(
        outputs.shape[:2] + columns.shape[-axis_count:]
    )


def _pool_windows(function: Any, fill_value: float, images: Array, sizes: Any, strides: Any = (), *options: Any) -> Any:
    """`options` start with the padding."""
    windows = _slide_windows(images, 2, [sizes, strides or sizes, options[0] if options else 0, 1], fill_value)
    return reduce(function, (windows[..., *index] for index in np.ndindex(windows.shape[-2:])))


def _pool_adaptively(function: Any, images: Array, sizes: Sequence[int]) -> Array:
    for size in reversed(sizes):
        length = images.shape[-1]
        parts = [images[..., index * length // size : math.ceil((index + 1) * length / size)] for index in range(size)]
        images = np.stack([function(part, axis=-1) for part in parts], -2)
    return images


_EQUAL_NAMES = """
    abs bitwise_and bitwise_not bitwise_or ceil copysign cos cumsum dot exp expm1 floor isinf isnan log log10 log1p log2
    logical_and logical_not logical_or maximum minimum reciprocal remainder round sign sin sqrt stack tan tanh where
    acos asin atan atan2 pow roll flip rad2deg deg2rad
"""
_OTHER_NAMES = """
    eq:equal ne:not_equal lt:less le:less_equal gt:greater ge:greater_equal mul:multiply neg:negative cat:concatenate
    mm:matmul bmm:matmul mv:matmul clamp_min:maximum clamp_max:minimum clone:asarray _to_copy:asarray
"""

# By the operator's name, without the underscore of an in-place form.
NUMPY_OPERATORS: dict[str, Callable[..., Any]] = {
    **{name: getattr(np, name) for name in _EQUAL_NAMES.split()},
    **{pair.partition(":")[0]: getattr(np, pair.partition(":")[2]) for pair in _OTHER_NAMES.split()},
    **{
        name: partial(_reduce_axes, getattr(np, name))
        for name in ("all", "any", "amax", "amin", "argmax", "argmin", "mean", "nansum", "prod", "sum")
    },
    "max": lambda *arguments: (_reduce_axes(np.max, *arguments), _reduce_axes(np.argmax, *arguments)),
    "min": lambda *arguments: (_reduce_axes(np.min, *arguments), _reduce_axes(np.argmin, *arguments)),
    "var": partial(_compute_spread, np.var),
    "std": partial(_compute_spread, np.std),
    "linalg_vector_norm": lambda x, order=2, *options: _reduce_axes(np.linalg.vector_norm, x, *options, ord=order),
    "add": lambda x, y, alpha=1: x + (y if alpha == 1 else alpha * y),
    "sub": lambda x, y, alpha=1: x - (y if alpha == 1 else alpha * y),
    "rsub": lambda x, y, alpha=1: y - alpha * x,
    "div": _divide_values,
    "lerp": lambda start, end, weight: start + weight * (end - start),
    "clamp": lambda x, low=None, high=None: x.clip(low, high),
    "nan_to_num": lambda x, nan=None, *limits: np.nan_to_num(x, True, nan or 0, *limits),
    "masked_fill": lambda x, mask, value: np.where(mask, value, x),
    **dict.fromkeys(("copy", "fill"), lambda _, source: source),
    **dict.fromkeys(("addmm", "addmv", "baddbmm"), lambda bias, x, y, beta=1, alpha=1: beta * bias + alpha * (x @ y)),
    "rsqrt": lambda x: 1 / np.sqrt(x),
    "erf": _compute_erf,
    "relu": lambda x: np.maximum(x, 0),
    "leaky_relu": lambda x, slope=0.01: np.where(x > 0, x, slope * x),
    "elu": lambda x, alpha=1, scale=1, input_scale=1: scale * np.where(x > 0, x, alpha * np.expm1(input_scale * x)),
    "hardtanh": lambda x, low=-1, high=1: x.clip(low, high),
    "hardsigmoid": lambda x: (x / 6 + 0.5).clip(0, 1),
    "hardswish": lambda x: x * (x / 6 + 0.5).clip(0, 1),
    "softplus": lambda x, beta=1, limit=20: np.where(beta * x > limit, x, np.log1p(np.exp(beta * x)) / beta),
    "sigmoid": _compute_sigmoid,
    "silu": lambda x: x * _compute_sigmoid(x),
    "glu": lambda x, axis=-1: np.split(x, 2, axis)[0] * _compute_sigmoid(np.split(x, 2, axis)[1]),
    "gelu": _compute_gelu,
    "_log_softmax": _compute_log_softmax,
    "_softmax": lambda *arguments: np.exp(_compute_log_softmax(*arguments)),
    "_scaled_dot_product_flash_attention_for_cpu": _compute_attention,
    "index_select": lambda x, axis, indices: x.take(_verify_indices(indices), axis),
    "index_copy": lambda x, axis, indices, source: np.insert(
        np.delete(x, _verify_indices(indices), axis), indices - np.arange(len(indices)), source, axis
    ),
    "gather": lambda x, axis, indices: np.take_along_axis(x, _verify_indices(indices), axis),
    "embedding": lambda table, indices, *_: table[_verify_indices(indices)],
    "repeat": np.tile,
    "constant_pad_nd": _pad_values,
    "convolution": _convolve_images,
    "max_pool2d_with_indices": partial(_pool_windows, np.maximum, -np.inf),
    "avg_pool2d": lambda x, sizes, *options: _pool_windows(np.add, 0, x, sizes, *options) / (sizes[0] * sizes[-1]),
    "_adaptive_avg_pool2d": partial(_pool_adaptively, np.mean),
    "adaptive_max_pool2d": partial(_pool_adaptively, np.max),
}
