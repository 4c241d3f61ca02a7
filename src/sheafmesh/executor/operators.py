"""ATen operators in NumPy, for the operators and dtypes that `kernels.py` lacks.

A function takes the operator's arguments, in the dtype in which PyTorch computes, and returns its result in any dtype.
It names each argument that it accepts, and raises for any other and for an option that it does not implement, whatever
the arrays' values. Its program then fails the check. It also raises for values for which PyTorch raises.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from functools import partial, reduce
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.lib.stride_tricks import sliding_window_view

from sheafmesh.executor.native import Array

# Abramowitz and Stegun, formula 7.1.26. Its absolute error is below 1.5e-7.
_ERF_SCALE, _ERF_COEFFICIENTS = 0.3275911, (1.061405429, -1.453152027, 1.421413741, -0.284496736, 0.254829592)


# PyTorch gives either for the GELU of inf, depending on its backend. Unless one is set, that value raises.
INFINITE_GELU_RESULTS = (math.inf, math.nan)
infinite_gelu_result: ContextVar[float | None] = ContextVar("infinite_gelu_result", default=None)


class InfiniteGeluError(FloatingPointError):
    """A GELU got inf."""


class Operation(Struct, frozen=True):
    """A step that stores the result of `NUMPY_OPERATORS[name]` in `results`. Several results are a tuple."""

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
            for result, array in zip(self.results, values if isinstance(values, tuple) else [values], strict=True):
                if (shape := np.shape(array)) != result.shape:
                    raise ValueError(f"the operator {self.name} implements the shape {shape}, expected {result.shape}")
                np.copyto(result, array, "unsafe")

    @property
    def arrays(self) -> Iterator[Array]:
        """The results, and then the arrays among the arguments."""
        for value in (*self.results, *self.arguments, *self.options.values()):
            yield from (
                item for item in (value if isinstance(value, list) else [value]) if isinstance(item, np.ndarray)
            )


def _reduce_axes(function: Any, values: Array, axes: Any = None, keepdim: bool = False) -> Any:
    return function(values, axis=(tuple(axes) or None) if isinstance(axes, list) else axes, keepdims=keepdim)


def _find_extremum(function: Any, index_function: Any, values: Array, axis: Any = None, keepdim: bool = False) -> Any:
    extremum = function(values, axis, keepdims=keepdim)
    return extremum if axis is None else (extremum, index_function(values, axis, keepdims=keepdim))


def _compute_spread(
    function: Any, values: Array, axes: Any = None, *, correction: Any = 1, keepdim: Any = False
) -> Any:
    """PyTorch accumulates in double precision, so the spread of equal values is 0."""
    values = values.astype(np.promote_types(values.dtype, np.float64))
    return _reduce_axes(partial(function, ddof=1 if correction is None else correction), values, axes, keepdim)


def _compute_norm(values: Array, order: float = 2, axes: Any = None, keepdim: bool = False) -> Any:
    return _reduce_axes(partial(np.linalg.vector_norm, ord=order), values, axes, keepdim)


def _compute_cumulative_sum(values: Array, axis: int) -> Any:
    return values.cumsum(axis, np.float64 if values.dtype.kind == "f" else None) + 0  # Its first term is a positive 0.


def _verify_indices(indices: Array) -> Array:
    """Return `indices`. NumPy would count a negative one from the end, where PyTorch raises."""
    if (indices < 0).any():
        raise IndexError(f"index {indices.min()} is negative")
    return indices


def _copy_slices(values: Array, axis: int, indices: Array, source: Array) -> Array:
    if len(np.unique(_verify_indices(indices))) < indices.size:
        raise IndexError(f"the result for the repeated indices {indices} is unspecified")
    result = values.copy()
    result.swapaxes(0, axis)[indices] = source.swapaxes(0, axis)
    return result


def _gather_values(values: Array, axis: int, indices: Array, sparse_grad: bool = False) -> Any:
    """NumPy would broadcast `indices` along the other axes, where PyTorch crops `values`."""
    slices = [slice(size) for size in indices.shape]
    slices[axis] = slice(None)
    return np.take_along_axis(values[tuple(slices)], _verify_indices(indices), axis)


def _select_embeddings(
    table: Array, indices: Array, _padding_index: int = -1, _scales_gradient: bool = False, _is_sparse: bool = False
) -> Any:
    """The options affect only the gradient."""
    return table[_verify_indices(indices)]


def _compute_erf(values: Array) -> Any:
    """Near 0, Taylor's series keeps the relative error low."""
    squares = values * values
    taylor_sum = values * (2 / math.sqrt(math.pi)) * (1 - squares / 3 * (1 - 0.3 * squares))
    ratio = 1 / (1 + _ERF_SCALE * np.abs(values))
    series = reduce(lambda total, coefficient: (total + coefficient) * ratio, _ERF_COEFFICIENTS, 0 * ratio)
    return np.where(squares < 0.01, taylor_sum, np.copysign(1 - series * np.exp(-squares), values))


def _compute_gelu(x: Array, approximate: str = "none") -> Any:
    if (is_infinite := np.isposinf(x)).any():
        if (result := infinite_gelu_result.get()) is None:
            raise InfiniteGeluError("PyTorch's GELU of inf is inf or NaN, depending on its backend")
        return np.where(is_infinite, result, _compute_gelu(np.where(is_infinite, 0, x), approximate))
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
    logits = query @ key.mT * (query.shape[-1] ** -0.5 if scale is None else scale)
    is_finite = np.isfinite(logits).all((-2, -1)) & np.isfinite(value).all((-2, -1))
    # A head whose values are all NaN gives NaN on any backend. The zeros of a missing reading can cause that.
    if not (is_finite.all() or (is_finite | np.isnan(value).all((-2, -1))).all()):
        raise FloatingPointError("PyTorch's attention over non-finite values depends on its block sizes")
    if attn_mask is not None:
        logits = logits + attn_mask
    if is_causal:
        logits = np.where(np.tri(*logits.shape[-2:], dtype=np.bool_), logits, -np.inf)
    is_fully_masked = (logits == -np.inf).all(-1, keepdims=True)
    return np.where(is_fully_masked, 0, np.exp(_compute_log_softmax(logits, -1))) @ value


def _verify_divisor(dividend: Any, divisor: Any) -> Any:
    """Return `divisor`. NumPy would divide an integer by 0, where PyTorch raises."""
    if np.result_type(dividend, divisor).kind in "biu" and not np.all(divisor):
        raise ZeroDivisionError("an integer divisor is 0")
    return divisor


def _divide_values(first: Array, second: Any, rounding_mode: str | None = None) -> Any:
    if rounding_mode is None:
        return first / second
    if rounding_mode == "floor":
        return first // _verify_divisor(first, second)
    if np.result_type(first, second).kind == "f":
        return np.trunc(first / second)
    return (first - np.fmod(first, _verify_divisor(first, second))) // second


def _compute_remainder(dividend: Any, divisor: Any) -> Any:
    """Unlike NumPy's, a remainder of 0 has the sign of `dividend`."""
    remainder = np.remainder(dividend, _verify_divisor(dividend, divisor))
    return np.where(remainder == 0, 0 * dividend, remainder)


def _compute_power(base: Any, exponent: Any) -> Any:
    """For a number of 0.5 or -0.5, PyTorch takes a square root, which differs from a power at -0 and -inf."""
    if isinstance(exponent, complex) or (isinstance(exponent, np.ndarray) and exponent.dtype.kind == "c"):
        raise ValueError("a complex exponent is not implemented")
    if not isinstance(exponent, np.ndarray) and abs(exponent) == 0.5:
        return np.sqrt(base) if exponent > 0 else 1 / np.sqrt(base)
    dtype = np.result_type(base, exponent)  # NumPy takes that shortcut for any exponent that it broadcasts.
    return np.pow(base, np.full(np.broadcast(base, exponent).shape, exponent, dtype))


def _clamp_values(values: Array, low: Any = None, high: Any = None) -> Any:
    """A value that equals a bound is kept, with the sign of its zero."""
    if low is not None:
        values = np.where(values >= low, values, np.maximum(values, low))
    return values if high is None else np.where(values <= high, values, np.minimum(values, high))


def _interpolate_values(start: Array, end: Array, weight: Any) -> Any:
    """Like PyTorch, start from the nearer end, so that the weights 0 and 1 are exact."""
    return np.where(abs(weight) < 0.5, start + weight * (end - start), end + (weight - 1) * (end - start))


def _add_product(bias: Array, first: Array, second: Array, beta: float = 1, alpha: float = 1) -> Any:
    """With `beta = 0`, a NaN in `bias` does not propagate."""
    if not alpha or first.dtype.kind in "biu":
        raise ValueError(f"alpha = {alpha} is not implemented for {first.dtype}")
    return alpha * (first @ second) + (beta * bias if beta else 0)


def _replace_non_finite(values: Array, nan: Any = None, posinf: Any = None, neginf: Any = None) -> Any:
    return np.nan_to_num(values, nan=0.0 if nan is None else nan, posinf=posinf, neginf=neginf)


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
    strides, padding, dilation, is_transposed, _transposed_padding, group_count = options
    geometry = strides, padding, dilation
    if is_transposed:
        raise ValueError("a transposed convolution is not implemented")
    windows = _slide_windows(images, axis_count := filters.ndim - 2, [filters.shape[2:], *geometry], 0)
    columns = np.moveaxis(windows, range(2, filters.ndim), range(-axis_count, 0))
    matrices = columns.reshape(len(images), group_count, filters[0].size, -1)
    outputs = (filters.reshape(group_count, -1, filters[0].size) @ matrices).reshape(len(images), len(filters), -1)
    return (outputs if bias is None else outputs + bias[:, None]).reshape(
        outputs.shape[:2] + columns.shape[-axis_count:]
    )


def _pool_windows(function: Any, fill_value: float, images: Array, geometry: Sequence[Any]) -> Any:
    """`geometry` has the sizes, strides, padding and dilation.

    If `ceil_mode` adds a partial window, the recorded result has another shape, which `Operation` refuses.
    """
    windows = _slide_windows(images, 2, geometry, fill_value)
    return reduce(function, (windows[..., *index] for index in np.ndindex(windows.shape[-2:])))


def _pool_maxima(
    images: Array, sizes: Any, strides: Any = (), padding: Any = 0, dilation: Any = 1, _ceil_mode: bool = False
) -> Any:
    lowest = -np.inf if images.dtype.kind == "f" else np.iinfo(images.dtype).min
    return _pool_windows(np.maximum, lowest, images, [sizes, strides or sizes, padding, dilation])


def _pool_averages(
    images: Array,
    sizes: Any,
    strides: Any = (),
    padding: Any = 0,
    _ceil_mode: bool = False,
    count_include_pad: bool = True,
    divisor_override: int | None = None,
) -> Any:
    sum_windows = partial(_pool_windows, np.add, 0, geometry=[sizes, strides or sizes, padding, 1])
    counts = sizes[0] * sizes[-1] if count_include_pad else sum_windows(np.ones(images.shape[-2:], images.dtype))
    return sum_windows(images) / (divisor_override or counts)


def _pool_adaptively(function: Any, images: Array, sizes: Sequence[int]) -> Array:
    for size in reversed(sizes):
        length = images.shape[-1]
        parts = [images[..., index * length // size : math.ceil((index + 1) * length / size)] for index in range(size)]
        images = np.stack([function(part, axis=-1) for part in parts], -2)
    return images


_EQUAL_NAMES = """
    abs bitwise_and bitwise_not bitwise_or ceil copysign cos dot exp expm1 floor isinf isnan log log10 log1p log2
    logical_and logical_not logical_or maximum minimum reciprocal round sin sqrt stack tan tanh where
    acos asin atan atan2 roll flip rad2deg deg2rad
"""
_OTHER_NAMES = """
    eq:equal ne:not_equal lt:less le:less_equal gt:greater ge:greater_equal mul:multiply neg:negative cat:concatenate
    mm:matmul bmm:matmul mv:matmul clone:asarray _to_copy:asarray
"""

# By the operator's name, without the underscore of an in-place form.
NUMPY_OPERATORS: dict[str, Callable[..., Any]] = {
    **{name: getattr(np, name) for name in _EQUAL_NAMES.split()},
    **{pair.partition(":")[0]: getattr(np, pair.partition(":")[2]) for pair in _OTHER_NAMES.split()},
    **{
        name: partial(_reduce_axes, getattr(np, name))
        for name in ("all", "any", "amax", "amin", "argmax", "argmin", "mean", "nansum", "prod", "sum")
    },
    "max": partial(_find_extremum, np.max, np.argmax),
    "min": partial(_find_extremum, np.min, np.argmin),
    "var": partial(_compute_spread, np.var),
    "std": partial(_compute_spread, np.std),
    "linalg_vector_norm": _compute_norm,
    "cumsum": _compute_cumulative_sum,
    "add": lambda x, y, alpha=1: x + (y if alpha == 1 else alpha * y),
    "sub": lambda x, y, alpha=1: x - (y if alpha == 1 else alpha * y),
    "rsub": lambda x, y, alpha=1: y - alpha * x,
    "div": _divide_values,
    "remainder": _compute_remainder,
    "pow": _compute_power,
    "sign": lambda x: (x > 0).astype(np.int8) - (x < 0),
    "lerp": _interpolate_values,
    **dict.fromkeys(("clamp", "clamp_min"), _clamp_values),
    "clamp_max": lambda x, high: _clamp_values(x, None, high),
    "nan_to_num": _replace_non_finite,
    "masked_fill": lambda x, mask, value: np.where(mask, value, x),
    **dict.fromkeys(("copy", "fill"), lambda x, source: np.broadcast_to(source, x.shape)),
    **dict.fromkeys(("addmm", "addmv", "baddbmm"), _add_product),
    "rsqrt": lambda x: 1 / np.sqrt(x),
    "erf": _compute_erf,
    "relu": lambda x: _clamp_values(x, 0),
    "leaky_relu": lambda x, slope=0.01: np.where(x > 0, x, slope * x),
    "elu": lambda x, alpha=1, scale=1, input_scale=1: scale * np.where(x > 0, x, alpha * np.expm1(input_scale * x)),
    "hardtanh": lambda x, low=-1, high=1: _clamp_values(x, low, high),
    "hardsigmoid": lambda x: (x / 6 + 0.5).clip(0, 1),
    "hardswish": lambda x: x * (x / 6 + 0.5).clip(0, 1),
    "softplus": lambda x, beta=1, limit=20: np.where(beta * x > limit, x, np.log1p(np.exp(beta * x)) / beta),
    "sigmoid": _compute_sigmoid,
    "silu": lambda x: x * _compute_sigmoid(x),
    "glu": lambda x, axis=-1: np.split(x, 2, axis)[0] * _compute_sigmoid(np.split(x, 2, axis)[1]),
    "gelu": _compute_gelu,
    "_log_softmax": _compute_log_softmax,
    "_softmax": lambda x, axis, _half_to_float: np.exp(_compute_log_softmax(x, axis)),
    "_scaled_dot_product_flash_attention_for_cpu": _compute_attention,
    "index_select": lambda x, axis, indices: x.take(_verify_indices(indices), axis),
    "index_copy": _copy_slices,
    "gather": _gather_values,
    "embedding": _select_embeddings,
    "repeat": np.tile,
    "constant_pad_nd": _pad_values,
    "convolution": _convolve_images,
    "max_pool2d_with_indices": _pool_maxima,
    "avg_pool2d": _pool_averages,
    "_adaptive_avg_pool2d": partial(_pool_adaptively, np.mean),
    "adaptive_max_pool2d": partial(_pool_adaptively, np.max),
}
