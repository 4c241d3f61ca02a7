"""Frequent ATen operators as steps of the native executor.

A builder takes the operator's result array and then its arguments, with arrays in place of tensors. The result may be
the first argument. It names each argument that it accepts. For a case that it leaves to NumPy, a builder returns no
step or raises `TypeError`.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from sheafmesh.executor.native import Array, Opcode, Step, build_step

Steps = list[Step]
_ZERO = np.zeros((), np.float32)  # A sum starts with it, so that one of negative zeros is positive.
build_copy = partial(build_step, Opcode.COPY)
_build_product = partial(build_step, Opcode.PRODUCT)


def _build_sum(opcode: Opcode, result: Array, first: Array, second: Array | float, alpha: float = 1) -> Steps:
    if alpha == 1:
        return build_step(opcode, result, first, second)
    scaled = np.empty_like(result)
    return build_step(Opcode.MULTIPLY, scaled, second, alpha) + build_step(opcode, result, first, scaled)


def _build_power(result: Array, base: Array | float, exponent: Array | float) -> Steps:
    """A general power takes 200 times as long as a product. It differs from a square root at -0 and -inf."""
    if not isinstance(exponent, np.ndarray) and abs(exponent) == 0.5:
        return []
    is_square = not isinstance(exponent, np.ndarray) and exponent == 2
    return build_step(Opcode.MULTIPLY, result, base) if is_square else build_step(Opcode.POWER, result, base, exponent)


def _build_clamp(result: Array, values: Array, low: float | None = None, high: float | None = None) -> Steps:
    steps = [] if low is None else build_step(Opcode.MAXIMUM, result, values, low)
    return steps if high is None else steps + build_step(Opcode.MINIMUM, result, result if steps else values, high)


def _build_lerp(result: Array, start: Array, end: Array, weight: Array | float) -> Steps:
    """Like PyTorch, start from the nearer end, so that the weights 0 and 1 are exact."""
    if isinstance(weight, np.ndarray):
        return []
    change, (origin, factor) = np.empty_like(result), (start, weight) if abs(weight) < 0.5 else (end, weight - 1)
    steps = build_step(Opcode.SUBTRACT, change, end, start) + build_step(Opcode.MULTIPLY, change, change, factor)
    return steps + build_step(Opcode.ADD, result, origin, change)


def _build_reduction(opcode: Opcode, result: Array, values: Array, axes: Sequence[int], keep: bool = False) -> Steps:
    if len(axes) != 1 or not values.size:
        return []
    result, (first, rest) = result if keep else np.expand_dims(result, axes), np.split(values, [1], axes[0])
    steps = build_step(opcode, result, first, _ZERO) if opcode is Opcode.ADD else build_copy(result, first)
    return steps + build_step(opcode, result, result, rest)


def _build_softmax(result: Array, values: Array, axis: int, _half_to_float: bool) -> Steps:
    reduced = np.empty_like(values.take([0], axis))
    return [
        *_build_reduction(Opcode.MAXIMUM, reduced, values, [axis], True),
        *build_step(Opcode.SUBTRACT, result, values, reduced),
        *build_step(Opcode.EXP, result, result),
        *_build_reduction(Opcode.ADD, reduced, result, [axis], True),
        *build_step(Opcode.DIVIDE, result, result, reduced),
    ]


def _build_mean(result: Array, values: Array, axes: Sequence[int], keep: bool = False) -> Steps:
    steps = _build_reduction(Opcode.ADD, result, values, axes, keep)
    return steps and steps + build_step(Opcode.DIVIDE, result, result, values.shape[axes[0]])


def _build_affine(result: Array, weight: Array | None, bias: Array | None, axis_count: int = 0) -> Steps:
    """Scale and shift `result` in place. `weight` and `bias` lack its last `axis_count` axes."""
    steps, new_axes = [], tuple(range(-axis_count, 0))
    for opcode, operand in ((Opcode.MULTIPLY, weight), (Opcode.ADD, bias)):
        if operand is not None:
            steps += build_step(opcode, result, result, np.expand_dims(operand, new_axes))
    return steps


def _build_standardization(results: Sequence[Array], values: Array, epsilon: float) -> Steps:
    """`results` are the standardised values, and two buffers with one value for each run of them.

    Each run is first shifted by its first value, so that a constant one gives 0 whatever `epsilon`.
    """
    result, *statistics = results
    buffer = result if result.flags.c_contiguous else result.copy("C")  # An image may have its channels last in memory.
    groups, means, scales = (array.reshape(statistics[0].size, -1) for array in (buffer, *statistics))
    return [
        *build_copy(buffer, values),
        *build_copy(means, groups[:, :1]),
        *build_step(Opcode.SUBTRACT, groups, groups, means),
        *_build_mean(means, groups, [1], True),
        *build_step(Opcode.SUBTRACT, groups, groups, means),
        *build_step(Opcode.MULTIPLY, squares := np.empty_like(groups), groups),
        *_build_mean(scales, squares, [1], True),
        *build_step(Opcode.ADD, scales, scales, epsilon),
        *build_step(Opcode.POWER, scales, scales, -0.5),
        *build_step(Opcode.MULTIPLY, groups, groups, scales),
        *([] if buffer is result else build_copy(result, buffer)),
    ]


def _build_group_norm(results: Sequence[Array], values: Array, weight: Array, bias: Array, *options: Any) -> Steps:
    _row_count, _channel_count, _channel_size, _group_count, epsilon = options  # The shapes of `results` give these.
    steps = _build_standardization(results, values, epsilon)
    return steps + _build_affine(results[0], weight, bias, values.ndim - 2)


def _build_layer_norm(results: Sequence[Array], values: Array, _shape: object, *options: Any) -> Steps:
    weight, bias, epsilon = options
    return _build_standardization(results, values, epsilon) + _build_affine(results[0], weight, bias)


def _build_batch_norm(results: Sequence[Array], values: Array, weight: Array, bias: Array, *options: Any) -> Steps:
    means, variances, is_training, _momentum, epsilon = options
    if is_training:
        return []
    result, new_axes = results[0], tuple(range(1, values.ndim - 1))
    return [
        *build_step(Opcode.ADD, scales := np.empty_like(variances), variances, epsilon),
        *build_step(Opcode.POWER, scales, scales, -0.5),
        *_build_affine(scales, weight, None),
        *build_step(Opcode.SUBTRACT, result, values, np.expand_dims(means, new_axes)),
        *_build_affine(result, scales, bias, len(new_axes)),
    ]


def _build_linear(result: Array, bias: Array, rows: Array, matrix: Array, beta: float = 1, alpha: float = 1) -> Steps:
    if not (alpha and beta):  # PyTorch then ignores a NaN in that term.
        return []
    product = np.empty_like(result) if np.may_share_memory(result, bias) else result
    steps = _build_product(product, rows, matrix)
    if alpha != 1:
        steps += build_step(Opcode.MULTIPLY, product, product, alpha)
    return steps + _build_sum(Opcode.ADD, result, product, bias, beta)


def _build_concatenation(result: Array, parts: Sequence[Array], axis: int = 0) -> Steps:
    targets = np.split(result, np.cumsum([part.shape[axis] for part in parts[:-1]], dtype=int), axis)
    return [step for target, part in zip(targets, parts, strict=True) for step in build_copy(target, part)]


def _build_padding(result: Array, values: Array, widths: Sequence[int], _value: float = 0) -> Steps:
    """`widths` has a pair for each of the last axes, the last first. A negative one crops."""
    if min(widths, default=0) < 0:
        return []
    starts = [0] * (values.ndim - len(widths) // 2) + list(widths[-2::-2])
    inner = tuple(slice(start, start + size) for start, size in zip(starts, values.shape, strict=True))
    return build_copy(result, result.copy()) + build_copy(result[inner], values)


def _build_reciprocal_root(result: Array, values: Array) -> Steps:
    """`powf` differs from it for -0, whose sign it drops, and for -inf, for which `zeros` is NaN."""
    roots, zeros = np.empty(result.shape, result.dtype), np.empty(result.shape, result.dtype)
    return [
        *build_step(Opcode.POWER, roots, values, -0.5),
        *build_step(Opcode.COPYSIGN, roots, roots, values),
        *build_step(Opcode.MINIMUM, zeros, values, 0),
        *build_step(Opcode.MULTIPLY, zeros, zeros, 0),
        *build_step(Opcode.ADD, result, roots, zeros),
    ]


def _build_convolution(result: Array, images: Array, filters: Array, bias: Array | None, *options: Any) -> Steps:
    """Copy each window of the padded images to a column, and multiply. Only for plain convolutions over two axes."""
    strides, padding, dilation, is_transposed, _transposed_padding, group_count = options
    if len(strides) != 2 or len(padding) != 2 or max(dilation) > 1 or is_transposed or group_count > 1:
        return []
    if not np.shares_memory(matrix := filters.reshape(len(filters), -1), filters):  # A copy would keep these values.
        return []
    padded = np.pad(images, [(0, 0), (0, 0), *zip(padding, padding, strict=True)])
    interior = padded[:, :, padding[0] :, padding[1] :][:, :, : images.shape[2], : images.shape[3]]
    windows = sliding_window_view(padded, filters.shape[2:], (2, 3))[:, :, :: strides[0], :: strides[1]]
    windows = windows.transpose(0, 1, 4, 5, 2, 3)
    columns, product = windows.copy(), np.empty(result.shape, result.dtype)
    matrices = [item.reshape(len(item), -1, result[0, 0].size) for item in (columns, product)]
    return [
        *build_copy(interior, images),
        *build_copy(columns, windows),
        *_build_product(matrices[1], matrix, matrices[0]),
        *build_step(Opcode.ADD, result, product, 0 if bias is None else bias[:, None, None]),
    ]


_ELEMENTWISE_OPCODES = {
    "abs": Opcode.ABSOLUTE,
    "copysign": Opcode.COPYSIGN,
    "div": Opcode.DIVIDE,
    "exp": Opcode.EXP,
    "log1p": Opcode.LOG1P,
    "mul": Opcode.MULTIPLY,
}

# By the operator's name, without the underscore of an in-place form.
KERNEL_BUILDERS: dict[str, Callable[..., Steps]] = {
    **{name: partial(build_step, opcode) for name, opcode in _ELEMENTWISE_OPCODES.items()},
    "add": partial(_build_sum, Opcode.ADD),
    "sub": partial(_build_sum, Opcode.SUBTRACT),
    "pow": _build_power,
    "rsqrt": _build_reciprocal_root,
    "relu": lambda result, values: _build_clamp(result, values, 0),
    "clamp": _build_clamp,
    "clamp_min": _build_clamp,
    "lerp": _build_lerp,
    "sum": partial(_build_reduction, Opcode.ADD),
    "amax": partial(_build_reduction, Opcode.MAXIMUM),
    "mean": _build_mean,
    "neg": lambda result, values: build_step(Opcode.MULTIPLY, result, values, -1),
    "reciprocal": lambda result, values: build_step(Opcode.DIVIDE, result, 1, values),
    "native_group_norm": _build_group_norm,
    "native_layer_norm": _build_layer_norm,
    "native_batch_norm": _build_batch_norm,
    "_softmax": _build_softmax,
    **dict.fromkeys(("mm", "bmm"), _build_product),
    "addmm": _build_linear,
    "convolution": _build_convolution,
    "cat": _build_concatenation,
    "stack": lambda result, parts, axis=0: _build_concatenation(result, [np.expand_dims(p, axis) for p in parts], axis),
    "constant_pad_nd": _build_padding,
    **dict.fromkeys(("clone", "_to_copy"), build_copy),
}
