"""A fingerprint of the tensors that a factory builds and no update changes.

They are not stored, and another version of PyTorch may draw other values from the same seed.
"""

import math
import zlib
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.utils._python_dispatch import TorchDispatchMode

from sheafmesh.config.schema import BufferStorage
from sheafmesh.data.module_copy import copy_module
from sheafmesh.data.tensors import get_address, list_dense_tensors, list_read_tensors
from sheafmesh.model.declarations import has_changed
from sheafmesh.model.manifest import get_state_tensors

# Other random values change a projection by about 1, and another CPU's rounding by about 1e-6.
_TOLERANCE = 1e-3
_MAX_MAGNITUDE = 1e100  # The norm of a mask of the least float64 would overflow.
_FREQUENCIES = (math.sqrt(2), math.sqrt(3))


class ConstantsFingerprint(NamedTuple):
    """`sums` add up, over the tensors, the logarithm of the norm and the projections of the unit vector."""

    layout_hash: int
    sums: tuple[float, ...]

    def contradicts(self, other: "ConstantsFingerprint") -> bool:
        """Return whether tensors of the same names and shapes have other values. A refactoring may change those."""
        is_close = all(abs(a - b) <= _TOLERANCE for a, b in zip(self.sums, other.sums, strict=True))
        return self.layout_hash == other.layout_hash and not is_close


@torch.no_grad()
def compute_fingerprint(
    module: nn.Module, buffers: Mapping[str, BufferStorage], example: Tensor
) -> ConstantsFingerprint | None:
    """Return the fingerprint of the module's constants, or None if it has none."""
    if not (constants := sorted(_find_constants(copy_module(module), buffers, example).items())):
        return None
    sums = torch.zeros(1 + len(_FREQUENCIES), dtype=torch.float64)
    for _, tensor in constants:
        tensor = tensor.dequantize() if tensor.is_quantized else tensor
        values = (tensor.real + tensor.imag if tensor.is_complex() else tensor).double().flatten().nan_to_num(0, 0, 0)
        values = values.clamp(-_MAX_MAGNITUDE, _MAX_MAGNITUDE)
        if norm := values.norm():
            indices = torch.arange(1, len(values) + 1, dtype=torch.float64)
            sums += torch.stack([norm.log1p(), *(values @ (item * indices).sin() / norm for item in _FREQUENCIES)])
    layout = [(name, tuple(tensor.shape)) for name, tensor in constants]
    return ConstantsFingerprint(zlib.crc32(repr(layout).encode()), tuple(sums.tolist()))


def _find_constants(module: nn.Module, buffers: Mapping[str, BufferStorage], example: Tensor) -> dict[str, Tensor]:
    """Return the unshared tensors that a pass reads and leaves unchanged. An unread one may have undefined values."""

    def list_unshared_tensors() -> dict[str, Tensor]:
        attributes = {
            f"{path}.{name}": value
            for path, layer in module.named_modules()
            for name, value in vars(layer).items()
            if isinstance(value, Tensor)
        }
        tensors = attributes | get_state_tensors(module)
        return {
            name: tensor
            for name, tensor in tensors.items()
            if list_dense_tensors(tensor) and not buffers.get(name, "").startswith("shared")
        }

    tensors = list_unshared_tensors()
    copies = {name: tensor.clone() for name, tensor in tensors.items() if buffers.get(name) != "constant"}
    if tensors:
        with torch.random.fork_rng(devices=[]), _ReadRecorder() as recorder:
            module(example.clone())
        results = list_unshared_tensors()
        for name in list(tensors):
            is_changed = name in copies and has_changed(results.get(name), copies[name])
            if is_changed or get_address(tensors[name]) not in recorder.addresses:
                del tensors[name]
    return tensors


class _ReadRecorder(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Collects the addresses that are read before any write, so a scratch tensor's undefined values never count."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.addresses, self._written_addresses = set[int](), set[int]()

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if func._schema.is_mutable:
            self._written_addresses.update(map(get_address, list_dense_tensors(result)))
        if not func.is_view:
            self.addresses |= set(map(get_address, list_read_tensors(func, args))) - self._written_addresses
        return result
