"""Records the ATen operators of one forward pass, and repeats them on the same buffers for other inputs.

The buffers are the tensors of the recorded pass. So a view costs nothing, nor does an operator whose arguments do not
depend on the inputs. An operator without a NumPy kernel runs in PyTorch. journal/serving.md has the alternatives.
"""

from collections.abc import Callable, Hashable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tag, Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode

from sheafmesh.model.kernels import KERNEL_BUILDERS, Steps, build_copy
from sheafmesh.storage.types import FloatArray, Readings

_VALUE_DEPENDENT_TAGS = frozenset({Tag.data_dependent_output, Tag.dynamic_output_shape})
# These hand a tensor's values to other code without an operator.
_EXPORT_METHODS = frozenset({"numpy", "tolist", "data_ptr", "untyped_storage", "__array__", "__dlpack__"})
_MIN_PACKED_WEIGHT_COUNT = 2**17

# By a weight's address and strides: the weight and its copy in oneDNN's layout. The programs of one model share it.
PackedWeights = dict[Hashable, tuple[Tensor, Tensor]]


class Program:
    """`function` for inputs in the formats of `examples`, with at most as many rows. One thread may run it at a time.

    Rows must be independent. The constructor raises `ValueError` if the operators depend on the inputs' values.
    """

    def __init__(
        self,
        function: Callable[[dict[str, Tensor]], Tensor],
        examples: Mapping[str, Readings],
        packed_weights: PackedWeights,
    ) -> None:
        self._inputs = {name: readings.copy() for name, readings in examples.items()}
        tensors = {name: torch.from_numpy(readings) for name, readings in self._inputs.items()}
        with torch.no_grad(), _Recorder(list(tensors.values()), packed_weights) as recorder, _ExportGuard():
            outputs = function(tensors)
        self._outputs, self._steps = outputs.numpy(), recorder.steps

    @np.errstate(all="ignore")
    def run_steps(self, inputs: Mapping[str, Readings]) -> FloatArray:
        """Return the function's result for `inputs`, as a new array."""
        for name, readings in inputs.items():
            self._inputs[name][: len(readings)] = readings
        for step in self._steps:
            step()
        return self._outputs[: len(readings)].copy()


class _ExportGuard(TorchFunctionMode):
    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func.__name__ in _EXPORT_METHODS:
            raise ValueError(f"the result of Tensor.{func.__name__} may select a code path by the inputs' values")
        return func(*args, **(kwargs or {}))


class _Recorder(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """A tensor is a *variable* if its storage holds an input or the result of an operator on a variable."""

    def __init__(self, inputs: list[Tensor], packed_weights: PackedWeights) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.steps: Steps = []
        self._packed_weights = packed_weights
        self._variables = {_get_address(tensor): tensor for tensor in inputs}  # The reference keeps an address unique.

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # Skipping it imports it, which takes 2 s and 70 MiB.

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if func.is_view or Tag.inplace_view in func.tags:
            return func(*args, **kwargs)
        addresses = {_get_address(tensor) for tensor in _list_tensors([args, list(kwargs.values())])}
        if addresses.isdisjoint(self._variables):
            return func(*args, **kwargs)
        if not _VALUE_DEPENDENT_TAGS.isdisjoint(func.tags):
            raise ValueError(f"the result of {func} may select a code path or a shape by the inputs' values")
        is_mutable = func._schema.is_mutable
        if is_mutable and _get_address(args[0]) not in self._variables:
            initial_values = torch.empty(0, dtype=torch.uint8).set_(args[0].untyped_storage()).numpy()
            self.steps += build_copy(initial_values, initial_values.copy())
        result = func(*args, **kwargs)
        results = {_get_address(tensor): tensor for tensor in _list_tensors(result)}
        if is_mutable or not results.keys() <= addresses:
            self._variables |= results
            self.steps += self._build_packed_product(func, args, kwargs, result) or _build_steps(
                func, args, kwargs, result
            )
        return result

    def _build_packed_product(self, operator: Any, args: Any, kwargs: dict[str, Any], result: Any) -> Steps:
        """For several rows, BLAS copies a linear layer's weights in each call. oneDNN reads its own copy once."""
        if operator is not torch.ops.aten.addmm.default or kwargs or not torch._C._has_mkldnn:
            return []
        bias, rows, matrix = map(Tensor.detach, args)
        is_large = len(rows) > 1 and matrix.numel() >= _MIN_PACKED_WEIGHT_COUNT and matrix.dtype is torch.float32
        if not is_large or bias.ndim != 1 or {_get_address(bias), _get_address(matrix)} & self._variables.keys():
            return []
        if (key := (matrix.data_ptr(), matrix.shape, matrix.stride())) not in self._packed_weights:
            self._packed_weights[key] = (
                matrix,
                torch.ops.mkldnn._reorder_linear_weight(matrix.T.contiguous(), len(rows)),
            )
        arguments: Any = rows, self._packed_weights[key][1], bias.contiguous(), "none", [], ""
        return [
            partial(_run_operator, partial(torch.ops.mkldnn._linear_pointwise.default, *arguments), [result.detach()])
        ]


def _build_steps(operator: Any, args: Any, kwargs: dict[str, Any], result: Any) -> Steps:
    """Tensors are detached, since binding other weights changes the data of a module's parameter objects."""
    if builder := KERNEL_BUILDERS.get(operator.overloadpacket.__name__.removesuffix("_")):
        with suppress(TypeError):  # The overload has other arguments than the builder, or NumPy lacks a dtype.
            if steps := builder(*_map_tensors(lambda tensor: tensor.detach().numpy(), [result, *args]), **kwargs):
                return steps
    targets = [tensor.detach() for tensor in _list_tensors(result)]
    options = {name: _map_tensors(Tensor.detach, value) for name, value in kwargs.items()}
    return [partial(_run_operator, partial(operator, *_map_tensors(Tensor.detach, args), **options), targets)]


def _run_operator(operator: Callable[[], Any], targets: list[Tensor]) -> None:
    for target, values in zip(targets, _list_tensors(operator()), strict=True):
        target.copy_(values)


def _get_address(tensor: Tensor) -> int:
    return tensor.untyped_storage().data_ptr()


def _list_tensors(value: Any) -> Iterator[Tensor]:
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, list | tuple):
        for item in value:
            yield from _list_tensors(item)


def _map_tensors(function: Callable[[Tensor], Any], value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_map_tensors(function, item) for item in value]
    return function(value) if isinstance(value, Tensor) else value
