"""Arrays of large rows that share their memory. Each row has its own pages, which every array with that row maps.

Selecting rows thus copies nothing, and the kernel frees a row with its last array. A row's stride is a whole number of
pages, so only each row is contiguous. journal/memory.md has the measurements.
"""

import ctypes
import mmap
from collections.abc import Sequence

import numpy as np

from sheafmesh.storage.types import Readings

# The padding is then under 7% with pages of 4 KiB.
MIN_ROW_BYTES = 16 * mmap.PAGESIZE
# Each row of each array is one of the 65,530 mappings that Linux allows a process by default.
MAX_ROW_COUNT = 4096
_MREMAP_MAYMOVE, _MREMAP_FIXED = 1, 2

_remap_pages = ctypes.CDLL(None).mremap
_remap_pages.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int, ctypes.c_void_p
_remap_pages.restype = ctypes.c_void_p


class _AddressRange(mmap.mmap):
    """The base of an array from `map_rows`."""


def is_mapped(array: Readings) -> bool:
    """Return whether `array` is a result of `map_rows`, or a view of one."""
    base: object = array
    while isinstance(base, np.ndarray):
        base = base.base
    return isinstance(base, _AddressRange)


def map_rows(parts: list[Readings], rows: Sequence[int], dtype: np.dtype[np.generic]) -> Readings | None:
    """Return the `rows` of the concatenated `parts`, or None if a plain array must hold them.

    Rows of mapped parts are shared, and others are copied. The rows of a mapped part must be whole.
    """
    row_shape = parts[0].shape[1:]
    row_bytes = dtype.itemsize * int(np.prod(row_shape))
    if row_bytes < MIN_ROW_BYTES or not 0 < len(rows) <= MAX_ROW_COUNT:
        return None
    stride = -(-row_bytes // mmap.PAGESIZE) * mmap.PAGESIZE
    starts = np.cumsum([0, *map(len, parts)])
    try:
        addresses = _AddressRange(-1, len(rows) * stride, mmap.MAP_PRIVATE)
        strides = (stride, *np.empty(row_shape, dtype).strides)
        array: Readings = np.ndarray((len(rows), *row_shape), dtype, addresses, strides=strides)
        for output, row, index in zip(array, rows, starts.searchsorted(rows, side="right") - 1, strict=True):
            source = parts[index][row - starts[index], ...]
            if source.dtype == dtype and is_mapped(source):
                _share_pages(source, output, stride)
            else:
                _share_pages(np.frombuffer(mmap.mmap(-1, stride), np.uint8), output, stride)
                output[...] = source
    except OSError:  # The process has too many mappings, or a sandbox lacks the call.
        return None
    return array


def _share_pages(source: Readings, output: Readings, size_bytes: int) -> None:
    """With an old size of 0, mremap(2) maps the same pages of a shared mapping again."""
    address = output.ctypes.data
    if _remap_pages(source.ctypes.data, 0, size_bytes, _MREMAP_MAYMOVE | _MREMAP_FIXED, address) != address:
        raise OSError("mremap has failed")
