"""Identifies the tensors that a `TorchDispatchMode` sees."""

from collections.abc import Iterator
from typing import Any

from torch import Tensor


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
