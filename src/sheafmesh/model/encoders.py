"""The mapping between an encoder's `nn.Module` and its flat weight vector of matrices.

- A weight of two or more axes is the matrix (first axis, all other axes), with its layer's bias as a last column.
- Any other parameter, and each running statistic of a normalisation layer, is a matrix of one row.
- A running variance is stored as its logarithm, so that no averaged or quantised update can make it negative.
- Parameters with `requires_grad=False` and other buffers are constants of the module and are not in the vector.

A module holds no weights of its own: `Encoder.bind` points it at a vector. So all nodes of a process share one module
per definition and thread.
"""

import copy
import functools
import pkgutil
import threading
import zlib
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
import safetensors.torch
import torch
from torch import Tensor, nn

from sheafmesh.config import EncoderDefinition, FleetDefinition
from sheafmesh.model.mlp import build_mlp_encoder
from sheafmesh.model.state import EncoderLayout, count_parameters, split_matrices
from sheafmesh.storage.types import FloatArray

__all__ = ["Encoder", "build_mlp_encoder", "create_initial_weights", "get_encoder", "get_encoder_layout"]

MAX_CACHED_ENCODERS = 32
_STATISTIC_NAMES = ("running_mean", "running_var")
_MIN_VARIANCE = 1e-12

# Seeded initialisation uses PyTorch's global generator, so only one thread may build a module at a time.
_build_lock = threading.Lock()


@dataclass(frozen=True)
class _Slot:
    """Where a module's tensor is in the flat vector: `columns` of the matrix at `matrix_index`."""

    tensor: Tensor
    matrix_index: int
    columns: slice
    is_variance: bool = False


class Encoder:
    """A module and the position of each of its tensors in the flat vector. An instance belongs to one thread."""

    def __init__(self, module: nn.Module) -> None:
        self.module = module.eval()
        self._slots, self.layout = _assign_slots(module)
        self.parameters = [slot.tensor for slot in self._slots if slot.tensor.requires_grad]
        self.has_statistics = len(self.parameters) < len(self._slots)
        self._weight_count = count_parameters(self.layout)
        self._bound_weights: FloatArray | None = None

    def bind(self, weights: FloatArray, is_training: bool = False) -> None:
        """Make the parameters views of `weights`, and the running statistics copies. The module never writes to it."""
        if weights.shape != (self._weight_count,):
            raise ValueError(f"encoder weights must have shape ({self._weight_count},), got {weights.shape}")
        if weights is self._bound_weights and not is_training and not self.module.training:
            return
        for slot, view in zip(self._slots, self._get_views(np.require(weights, np.float32, ["C", "W"])), strict=True):
            if slot.tensor.requires_grad:
                slot.tensor.data = view
            else:
                slot.tensor.data = view.exp() if slot.is_variance else view.clone()
        if is_training != self.module.training:
            self.module.train(is_training)
        self._bound_weights = weights

    def read_weights(self) -> FloatArray:
        """Return the module's current parameters and running statistics as a new flat vector."""
        weights = np.empty(self._weight_count, np.float32)
        for slot, view in zip(self._slots, self._get_views(weights), strict=True):
            view.copy_(slot.tensor.clamp(min=_MIN_VARIANCE).log() if slot.is_variance else slot.tensor.detach())
        return weights

    def flatten_gradients(self, gradients: Sequence[Tensor | None]) -> FloatArray:
        """Return the gradients of `self.parameters` as a flat vector, with zeros for the running statistics."""
        flat = np.zeros(self._weight_count, np.float32)
        views = [
            view for slot, view in zip(self._slots, self._get_views(flat), strict=True) if slot.tensor.requires_grad
        ]
        for view, gradient in zip(views, gradients, strict=True):
            if gradient is not None:
                view.copy_(gradient)
        return flat

    def _get_views(self, weights: FloatArray) -> list[Tensor]:
        matrices = split_matrices(weights, self.layout)
        return [
            torch.from_numpy(matrices[slot.matrix_index][:, slot.columns]).view(slot.tensor.shape)
            for slot in self._slots
        ]


def get_encoder(fleet: FleetDefinition, sensor: str) -> Encoder:
    """Return the calling thread's encoder for `sensor`. Raise `ValueError` if its definition is unusable."""
    return _copy_prototype(_encode_cache_key(fleet, sensor), threading.get_ident())


def get_encoder_layout(fleet: FleetDefinition, sensor: str) -> EncoderLayout:
    """Return the shapes of the matrices in the sensor's flat weight vector."""
    return _get_prototype(_encode_cache_key(fleet, sensor))[0].layout


def create_initial_weights(fleet: FleetDefinition, sensor: str) -> FloatArray:
    """Return the pretrained or seeded weights, which are the same on every node. Callers must not write to them."""
    return _get_prototype(_encode_cache_key(fleet, sensor))[1]


def _encode_cache_key(fleet: FleetDefinition, sensor: str) -> bytes:
    if sensor not in fleet.encoders:
        raise ValueError(f"sensor {sensor!r} is not in the fleet's encoders: {', '.join(fleet.encoders)}")
    return msgspec.msgpack.encode((sensor, fleet.encoders[sensor], fleet.embedding_size, fleet.seed))


@functools.lru_cache(MAX_CACHED_ENCODERS)
def _copy_prototype(cache_key: bytes, thread_id: int) -> Encoder:
    prototype = _get_prototype(cache_key)[0]
    # The copy shares the parameters' memory with the prototype; `bind` replaces views and never writes through them.
    shared = {id(tensor): nn.Parameter(tensor.data, tensor.requires_grad) for tensor in prototype.module.parameters()}
    return Encoder(copy.deepcopy(prototype.module, shared))


@functools.lru_cache(MAX_CACHED_ENCODERS)
def _get_prototype(cache_key: bytes) -> tuple[Encoder, FloatArray]:
    sensor, definition, embedding_size, seed = msgspec.msgpack.decode(
        cache_key, type=tuple[str, EncoderDefinition, int, int]
    )
    with _build_lock, torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(zlib.crc32(f"{seed}/{sensor}".encode()))
        encoder = Encoder(_build_module(f"encoders.{sensor}", definition, embedding_size))
    weights = encoder.read_weights()
    if not weights.size or not np.isfinite(weights).all():
        raise ValueError(f"encoders.{sensor} must have trainable parameters, and all of them finite")
    encoder.bind(weights)
    return encoder, weights


def _build_module(field_name: str, definition: EncoderDefinition, embedding_size: int) -> nn.Module:
    """Call the factory, check the output's shape and load the pretrained weights."""
    try:
        factory = pkgutil.resolve_name(definition.factory)
        module: nn.Module = factory(definition.input_shape, embedding_size, **definition.arguments).eval()
        with torch.no_grad():
            output_shape = tuple(module(torch.zeros(2, *definition.input_shape)).shape)
    except Exception as error:  # The factory and the module are the user's code.
        raise ValueError(
            f"{field_name}.factory {definition.factory!r} failed for input_shape {definition.input_shape}: {error}"
        ) from error
    if output_shape != (2, embedding_size):
        raise ValueError(
            f"{field_name}.factory {definition.factory!r} maps 2 rows to shape {output_shape}, "
            f"expected (2, {embedding_size}) from embedding_size"
        )
    if definition.pretrained_weights is not None:
        try:
            module.load_state_dict(safetensors.torch.load_file(definition.pretrained_weights))
        except (OSError, RuntimeError, safetensors.SafetensorError) as error:
            raise ValueError(f"{field_name}.pretrained_weights {definition.pretrained_weights!r}: {error}") from error
    return module


def _assign_slots(module: nn.Module) -> tuple[list[_Slot], EncoderLayout]:
    slots: dict[int, _Slot] = {}  # By tensor identity, so that a tied parameter appears once.
    shapes: list[tuple[int, int]] = []
    for layer in module.modules():
        tensors: dict[str, Tensor] = {
            name: tensor for name, tensor in layer.named_parameters(recurse=False) if tensor.requires_grad
        }
        tensors |= {name: tensor for name, tensor in layer.named_buffers(recurse=False) if name in _STATISTIC_NAMES}
        for name, tensor in tensors.items():
            if id(tensor) in slots:
                continue
            row_count = len(tensor) if tensor.ndim >= 2 else 1
            column_count = tensor.numel() // row_count
            slots[id(tensor)] = _Slot(tensor, len(shapes), slice(column_count), name == "running_var")
            bias = tensors.get("bias") if name == "weight" and tensor.ndim >= 2 else None
            if bias is not None and bias.shape == (row_count,) and id(bias) not in slots:
                slots[id(bias)] = _Slot(bias, len(shapes), slice(column_count, None))
                column_count += 1
            shapes.append((row_count, column_count))
    return list(slots.values()), tuple(shapes)
