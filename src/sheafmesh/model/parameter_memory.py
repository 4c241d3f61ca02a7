"""The parameters of a large encoder's module, in one mapping whose pages a thread can give back between its passes.

Separate tensors would fragment the heap. A released mapping keeps its addresses, and reads as zeros.
"""

import mmap
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate
from math import prod

import numpy as np
import torch
from torch import Tensor

from sheafmesh.model.layout import WeightMap
from sheafmesh.storage.types import FloatArray

_ALIGNMENT = 16  # In elements: a cache line, as PyTorch's allocator has it.


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.loaded = weakref.WeakSet["ParameterMemory"]()


_thread = _ThreadState()


class ParameterMemory:
    """Holds the slots that are `Slot.is_affine`. If it `is_releasable`, its thread's `release_parameters` frees it."""

    def __init__(self, weight_map: WeightMap, is_releasable: bool) -> None:
        self._weight_map, self._is_releasable, self.is_released = weight_map, is_releasable, True
        sizes = [-(-prod(slot.shape) // _ALIGNMENT) * _ALIGNMENT * slot.is_affine for slot in weight_map.slots]
        self._mapping = _map_values(sum(sizes), is_dense=True)
        values = np.frombuffer(self._mapping, np.float32)
        self._tensors = [
            torch.from_numpy(values[start : start + prod(slot.shape)].reshape(slot.shape)) if slot.is_affine else None
            for slot, start in zip(weight_map.slots, accumulate([0, *sizes]), strict=False)
        ]
        self._get_weights: Callable[[], FloatArray | None] = lambda: None

    def load_weights(self, weights: FloatArray, views: Sequence[Tensor]) -> Sequence[Tensor | None]:
        """Return each slot's tensor for the `views` of `weights`, or None for a slot that is held elsewhere."""
        for slot, view, tensor in zip(self._weight_map.slots, views, self._tensors, strict=True):
            if tensor is not None:
                slot.write_values(view, tensor)
        self._get_weights, self.is_released = weakref.ref(weights), False
        if self._is_releasable:
            _thread.loaded.add(self)
        return self._tensors

    def release_pages(self) -> None:
        self._mapping.madvise(mmap.MADV_DONTNEED)
        self.is_released = True

    def restore_pages(self) -> None:
        """Load the last weights again, unless nothing refers to them any more."""
        if (weights := self._get_weights()) is not None:
            self.load_weights(weights, self._weight_map.get_views(weights))


def release_parameters() -> list[ParameterMemory]:
    """Release and return the calling thread's parameters. None of its passes may be in progress."""
    memories, _thread.loaded = list(_thread.loaded), weakref.WeakSet()
    for memory in memories:
        memory.release_pages()
    return memories


@contextmanager
def suspend_parameters() -> Iterator[None]:
    """Release the calling thread's parameters for the duration of the context, between two chunks of a pass."""
    memories = release_parameters()
    try:
        yield
    finally:
        for memory in memories:
            memory.restore_pages()


def allocate_zeros(size: int, is_dense: bool) -> Tensor:
    """Return a float32 vector. Unless it `is_dense`, only the small pages that are written take memory."""
    return torch.from_numpy(np.frombuffer(_map_values(size, is_dense), np.float32, size))


def _map_values(size: int, is_dense: bool) -> mmap.mmap:
    mapping = mmap.mmap(-1, max(size, 1) * torch.float32.itemsize, mmap.MAP_PRIVATE)
    with suppress(OSError):  # The kernel may lack transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE if is_dense else mmap.MADV_NOHUGEPAGE)
    return mapping
