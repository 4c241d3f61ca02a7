"""Translates one recorded ATen operator to steps of the native executor or of NumPy."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial, reduce
from typing import Any

import torch
from torch import Tag, Tensor

from sheafmesh.data.tensors import get_address, list_tensors
from sheafmesh.executor.kernels import KERNEL_BUILDERS
from sheafmesh.executor.native import Array, Call, Step
from sheafmesh.executor.operators import NUMPY_OPERATORS, Operation

# Their results depend only on the shapes of their tensors.
CONSTANT_OPERATORS = frozenset(
    {"zero", *(name.format(value) for name in ("{}_like", "new_{}") for value in ("empty", "full", "ones", "zeros"))}
)
# It has the tag of a random operator for its dropout, which it refuses on the CPU.
ATTENTION_OPERATOR = "_scaled_dot_product_flash_attention_for_cpu"
# Their steps omit the other results: indices or statistics for the gradient.
FIRST_RESULT_OPERATORS = frozenset(
    {ATTENTION_OPERATOR, "adaptive_max_pool2d", "max_pool2d_with_indices"}
    | {"native_batch_norm", "native_group_norm", "native_layer_norm"}
)
# The recorded result already has these properties. `_select_dtype` applies its dtype to the operands.
_RESULT_OPTIONS = frozenset({"dtype", "layout", "device", "pin_memory", "non_blocking", "memory_format", "out"})
_COMPARISONS = frozenset({"eq", "ne", "lt", "le", "gt", "ge"})
# They convert their operands to the dtype of their result.
_ACCUMULATIONS = frozenset({"cumsum", "mean", "nansum", "prod", "sum"})
# Their results are exact in any dtype.
_EXACT_OPERATORS = frozenset({"_to_copy", "clone", "copy", "fill", "masked_fill", "nan_to_num"})


def get_operator_name(operator: Any) -> str:
    """Return the name without the overload, and without the underscore of an in-place form."""
    return str(operator.overloadpacket.__name__.removesuffix("_"))


def build_steps(
    operator: Any, args: Any, kwargs: Any, result: Any, variables: Mapping[int, Tensor], may_use_pytorch: bool
) -> Sequence[Step | Call]:
    """Return the steps that write `result` again. `variables` has the storages that may change between their runs."""

    def convert_tensor(tensor: Tensor) -> Array:
        array: Array = tensor.detach().numpy()
        if get_address(tensor) not in variables:
            array.flags.writeable = False
        return array

    name = get_operator_name(operator)
    options = {key: value for key, value in kwargs.items() if key not in _RESULT_OPTIONS}
    # A builder assumes that its result is new or its first argument.
    if (builder := KERNEL_BUILDERS.get(name)) and "out" not in kwargs:
        with suppress(TypeError):  # The overload has other arguments than the builder, or other dtypes.
            if steps := builder(*map_tensors(convert_tensor, [result, *args]), **options):
                return steps
    if may_use_pytorch:
        args, kwargs, result = map_tensors(Tensor.detach, [args, kwargs, result])
        return [partial(_run_operator, partial(operator, *args, **kwargs), list(list_tensors(result)))]
    results = list(list_tensors(result))[: 1 if name in FIRST_RESULT_OPERATORS else None]
    if name in CONSTANT_OPERATORS:
        name, args, options = "clone", [result.clone()], {}
    if name not in NUMPY_OPERATORS:
        raise ValueError(f"{operator} has no implementation without PyTorch")
    dtype, conversions = _select_dtype(operator, args, results[0]), list[Operation]()

    def convert_operand(tensor: Tensor) -> Array:
        """PyTorch converts an operand to `dtype`, and then computes float16 in float32."""
        array, dtypes = convert_tensor(tensor), [dtype or tensor.dtype]
        if dtypes == [torch.float16] and name not in _EXACT_OPERATORS:
            dtypes.append(torch.float32)
        for target_dtype in dtypes:
            if (converted := torch.empty(tensor.shape, dtype=target_dtype).numpy()).dtype != array.dtype:
                conversions.append(Operation("_to_copy", [converted], [array], {}))
                array = converted
        return array

    converts_number = name in _COMPARISONS or (name in ("pow", "remainder") and dtype == torch.float16)
    if converts_number and not isinstance(args[1], Tensor):  # PyTorch rounds or wraps a number that `dtype` lacks.
        args = [args[0], torch.tensor(args[1], dtype=torch.float64 if isinstance(args[1], float) else None).to(dtype)]
    conditions = [convert_tensor(args[0])] if name == "where" else []
    arguments = conditions + map_tensors(convert_operand, args[len(conditions) :])
    operation = Operation(name, map_tensors(convert_tensor, results), arguments, map_tensors(convert_operand, options))
    return [*conversions, operation]


def _select_dtype(operator: Any, args: Any, result: Tensor) -> torch.dtype | None:
    """Return the dtype to which PyTorch converts all operands, or None if it converts none. NumPy has other rules."""
    if (name := get_operator_name(operator)) in _COMPARISONS:
        return torch.result_type(*args)
    if name in _ACCUMULATIONS:
        return result.dtype
    if name in _EXACT_OPERATORS or name in CONSTANT_OPERATORS or not _is_pointwise(operator):
        return None
    # The result of an in-place form or of a predicate may be narrower than the operands.
    tensors = list(list_tensors(args))
    operands = [tensor for tensor in tensors if tensor.ndim] if result.ndim and result.dtype != torch.bool else tensors
    return reduce(torch.promote_types, (tensor.dtype for tensor in operands), result.dtype)


def _is_pointwise(operator: Any) -> bool:
    """Not every overload or in-place form of a pointwise operator has the tag."""
    packet = getattr(torch.ops.aten, get_operator_name(operator))
    return any(Tag.pointwise in getattr(packet, overload).tags for overload in packet.overloads())


def _run_operator(operator: Callable[[], Any], targets: list[Tensor]) -> None:
    for target, values in zip(targets, list_tensors(operator()), strict=True):
        target.copy_(values)


def map_tensors(function: Callable[[Tensor], Any], value: Any) -> Any:
    """Return `value` with the result of `function` for each tensor, and with lists in place of tuples."""
    if isinstance(value, Tensor):
        return function(value)
    if isinstance(value, (list, tuple)):
        return [item if type(item) is int else map_tensors(function, item) for item in value]
    return {name: map_tensors(function, item) for name, item in value.items()} if isinstance(value, dict) else value
