"""Identifies the tensors that a `TorchDispatchMode` sees."""

from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode


def get_address(tensor: Tensor) -> int:
    """Return the address of the storage, which views share."""
    return tensor.untyped_storage().data_ptr()


def index_tensors(value: Any) -> dict[int, Tensor]:
    """Return the tensors in an operator's arguments or results, by address."""
    return {get_address(tensor): tensor for tensor in list_tensors(value)}


def list_tensors(value: Any) -> Iterator[Tensor]:
    """Yield the tensors in an operator's arguments or results."""
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, list | tuple):
        for item in value:
            yield from list_tensors(item)


def list_dense_tensors(value: Any) -> list[Tensor]:
    """Return those of `list_tensors` that have an address."""
    return [tensor for tensor in list_tensors(value) if tensor.layout == torch.strided and tensor.numel()]


def list_read_tensors(operator: Any, arguments: Any) -> list[Tensor]:
    """Return the tensors among `arguments` of which `operator` reads the values, not only the shape."""
    reads_only_shapes = "_like" in operator.__name__ or operator.__name__.startswith("new_")
    return [] if reads_only_shapes else list_dense_tensors(arguments)


class DependencyTracker(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Follows the values of one tensor through the operators that run within it."""

    def __init__(self, source: Tensor) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._derived = index_tensors(source)
        self._has_reached_python = False

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def record_python_read(self, tensor: Tensor) -> None:
        """Note that Python code has read the values of `tensor`."""
        self._has_reached_python = self.may_affect(tensor)

    def may_affect(self, tensor: Tensor) -> bool:
        """Return whether `tensor` derives from the source, or Python code has read a value that does."""
        return self._has_reached_python or get_address(tensor) in self._derived

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        tensors = list_read_tensors(func, [args, list((kwargs or {}).values())])
        if any(get_address(tensor) in self._derived for tensor in tensors):
            self._derived |= index_tensors(list_dense_tensors(result))
            self._has_reached_python |= torch.Tag.data_dependent_output in func.tags
        return result


class PythonReadObserver(TorchFunctionMode):
    """Tells a tracker of the conversions that run no operator."""

    def __init__(self, tracker: DependencyTracker) -> None:
        super().__init__()
        self._tracker = tracker

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func in (Tensor.tolist, Tensor.numpy, Tensor.__array__):
            self._tracker.record_python_read(args[0])
        return func(*args, **(kwargs or {}))
