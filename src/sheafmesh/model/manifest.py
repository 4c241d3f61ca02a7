"""An encoder's manifest: everything that gives its stored weights their meaning.

A manifest is the encoder's definition with its defaults filled in, and the tensors of the module that it builds. The
defaults follow from the definition and from the names and types of those tensors. None depends on a node's readings.
"""

import hashlib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace
from torch import Tensor, nn

from sheafmesh.config.schema import BufferStorage, EncodingRules, InputScaling
from sheafmesh.model.spectral import list_spectral_vectors
from sheafmesh.model.state import EncoderLayout

DIGEST_BYTES = 8
# The names under which PyTorch's normalisation layers keep their statistics.
STATISTICS_STORAGE: dict[str, BufferStorage] = {"running_mean": "shared", "running_var": "shared_logarithm"}


class DeclarationError(ValueError):
    """A key of an encoder's definition is missing or wrong. The message starts with that key."""


class SharedTensor(msgspec.Struct, frozen=True, array_like=True):
    """A tensor in the flat weight vector, which holds it in units of `scale`."""

    name: str
    shape: tuple[int, ...]
    storage: Literal["parameter", "shared", "shared_logarithm"]
    scale: float
    is_pretrained: bool


class EncoderManifest(msgspec.Struct, frozen=True, kw_only=True):
    """`weights_digest` is that of the `pretrained_weights` file. `reinitialized_indices` count the parameters."""

    sensor: str
    factory: str
    input_shape: tuple[int, ...]
    example_length: int | None
    arguments: dict[str, Any]
    embedding_size: int
    seed: int
    weights_digest: str | None
    scaling: InputScaling
    tensors: tuple[SharedTensor, ...]
    layout: EncoderLayout
    reinitialized_indices: tuple[int, ...]
    rules: EncodingRules

    def compute_digest(self) -> str:
        """Return a hash of all but the tensors' names, which a refactoring may change."""
        tensors = tuple(replace(tensor, name="") for tensor in self.tensors)
        encoded = msgspec.msgpack.encode(replace(self, tensors=tensors), order="sorted")
        return hashlib.blake2b(encoded, digest_size=DIGEST_BYTES).hexdigest()

    def list_changed_fields(self, stored: Mapping[str, Any]) -> list[str]:
        """Return the fields that differ from those of a manifest which was decoded without its type."""
        fields = msgspec.msgpack.decode(msgspec.msgpack.encode(self))
        return [name for name, value in fields.items() if stored.get(name) != value]


def hash_weights_file(path: str | None) -> str | None:
    """Return the `weights_digest` of a manifest. The file also holds frozen parameters, which no engine compares."""
    if not path:
        return path
    with Path(path).open("rb") as file:
        return hashlib.file_digest(file, lambda: hashlib.blake2b(digest_size=2 * DIGEST_BYTES)).hexdigest()


def get_state_tensors(module: nn.Module) -> dict[str, Tensor]:
    """Return the buffers and the frozen parameters, by name."""
    frozen = {name: parameter for name, parameter in module.named_parameters() if not parameter.requires_grad}
    return dict(module.named_buffers()) | frozen


def is_within(name: str, module_names: Collection[str]) -> bool:
    """Return whether the tensor or submodule `name` is, or is part of, one of `module_names`. "" names the encoder."""
    return any(not prefix or f"{name}.".startswith(f"{prefix}.") for prefix in module_names)


def resolve_buffers(
    module: nn.Module,
    declared: Mapping[str, BufferStorage],
    frozen_layers: Collection[str],
    unused_slots: Collection[str],
) -> dict[str, BufferStorage]:
    """Return how each of `get_state_tensors` is stored. Raise `DeclarationError` if `declared` is wrong."""
    tensors, persistent_names = get_state_tensors(module), module.state_dict(keep_vars=True).keys()
    spectral_vectors = list_spectral_vectors(module)
    for name, storage in declared.items():
        if (tensor := tensors.get(name)) is None:
            raise DeclarationError(f"buffers: {name!r} is not among the encoder's: {list(tensors)!r:.300}")
        if not storage.startswith("shared") or name in unused_slots:
            continue
        if not (tensor.numel() and tensor.is_floating_point() and tensor.isfinite().all()):
            raise DeclarationError(f'buffers: {name!r} = "{storage}" needs finite floating-point initial values')
        if storage == "shared_logarithm" and (tensor < 0).any():
            raise DeclarationError(f'buffers: {name!r} = "{storage}" needs values that are never negative')

    def get_default(name: str, tensor: Tensor) -> BufferStorage:
        layer, _, attribute = name.rpartition(".")
        if attribute in STATISTICS_STORAGE:
            return "constant" if layer in frozen_layers else STATISTICS_STORAGE[attribute]
        if name in spectral_vectors and layer not in frozen_layers:
            return "reset"  # `Encoder.bind` then derives them from the weights.
        if name not in persistent_names:
            return "cache"
        return "constant" if tensor.is_floating_point() or tensor.is_complex() else "reset"

    return {name: declared.get(name) or get_default(name, tensor) for name, tensor in tensors.items()}
