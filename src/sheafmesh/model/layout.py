"""The mapping between a module's tensors and its flat vector of matrices.

- A weight of two or more axes is the matrix (first axis, all other axes), with its layer's bias as a last column.
- Any other parameter, and each shared buffer, is a matrix of one row.
- A `shared_logarithm` buffer is stored as its logarithm, so that no averaged or quantised update can make it negative.
- From `format_version` 6 on, shared state is in units in which a few entries cover any distance (`compress_state`).
- Frozen parameters and constant buffers are not in the vector, and a tied parameter is in it once.
- A factorised weight (`factorization.py`) is its reduced factor, and the mixing factor is the last matrix.

A tensor is `anchor + scale * values`. The optimizers take steps of a fixed size in `values`, and decay them to zero. So
`scale` makes a step proportional to the layer's weights, and a pretrained tensor is its own `anchor`: it starts at
`values = 0`, decays to what it was, and loses nothing when `values` are quantised.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from functools import cached_property
from typing import cast

import numpy as np
import torch
from torch import Tensor, nn

from sheafmesh.config.schema import BufferStorage
from sheafmesh.data.module_copy import get_layer
from sheafmesh.model.factorization import Factorization
from sheafmesh.model.manifest import is_within
from sheafmesh.model.parameters import SCALES
from sheafmesh.model.precision import HALF_DTYPES
from sheafmesh.model.state import EncoderLayout, count_parameters, list_matrix_sizes
from sheafmesh.storage.types import FloatArray

_MIN_VARIANCE = 1e-12
_VARIANCE_EPSILON = 1e-5  # That of PyTorch's normalisation layers.


@dataclass(frozen=True)
class Slot:
    """The tensor `name` of the submodule `layer`, which is `columns` of the matrix at `matrix_index`."""

    layer: str
    name: str
    shape: tuple[int, ...]
    matrix_index: int
    columns: slice
    is_parameter: bool
    is_logarithm: bool
    dtype: torch.dtype = torch.float32  # The tensor's. A complex one has a last axis of 2 in `shape`.
    scale: float = 1.0
    anchor: Tensor | None = None
    factorization: Factorization | None = None  # If there is one, `shape` is that of the reduced factor.
    is_compressed: bool = False  # `values` are asinh(gain x) / gain, which is x near 0 and logarithmic far from it.
    is_standardized: bool = False  # A `running_mean` in units of the deviation that its layer's `running_var` gives.

    @property
    def path(self) -> str:
        """The tensor's name in the whole module."""
        return f"{self.layer}.{self.name}".removeprefix(".")

    @property
    def is_affine(self) -> bool:
        """Whether the slot is a float32 parameter that equals `anchor + scale * values`."""
        return self.is_parameter and self.dtype == torch.float32 and self.factorization is None

    def write_values(self, values: Tensor, output: Tensor) -> Tensor:
        """Return `decode_values` in `output`, for a slot that `is_affine`."""
        if self.anchor is None:
            return torch.mul(values, self.scale, out=output)
        return torch.add(self.anchor, values, alpha=self.scale, out=output)

    def decode_values(self, values: Tensor) -> Tensor:
        """Return the module's tensor, or its reduced factor. It may be `values` itself. See `get_unit`."""
        if self.is_compressed:
            values = torch.sinh(SCALES.state_gain * values) / SCALES.state_gain
        if self.anchor is not None:
            values = self.anchor.add(values, alpha=self.scale)
        elif self.scale != 1:
            values = values * self.scale
        if self.dtype.is_complex:
            return torch.complex(values[..., 0], values[..., 1]).to(self.dtype)
        if self.dtype == torch.float64:
            values = values.double()
        values = values.exp() if self.is_logarithm else values
        return values.to(self.dtype) if self.dtype in HALF_DTYPES else values

    def encode_tensor(self, layer: nn.Module) -> Tensor:
        """Return the values that stand for the slot's tensor in `layer`."""
        values = split_complex_tensor(getattr(layer, self.name)).detach()
        values = values.to(torch.promote_types(values.dtype, torch.float32))
        values = values / self.get_unit(layer) if self.is_standardized else values
        values = values.clamp(min=_MIN_VARIANCE).log() if self.is_logarithm else values
        values = (values if self.anchor is None else values - self.anchor) / self.scale
        return torch.asinh(SCALES.state_gain * values) / SCALES.state_gain if self.is_compressed else values

    def get_unit(self, layer: nn.Module) -> Tensor:
        """Return the factor that the result of `decode_values` lacks if the slot `is_standardized`."""
        return (cast(Tensor, layer.running_var) + _VARIANCE_EPSILON).sqrt()


@dataclass(frozen=True)
class WeightMap:
    """Every slot of a module. All copies of the module share it."""

    slots: tuple[Slot, ...]
    layout: EncoderLayout

    def get_views(self, weights: FloatArray | Tensor) -> list[Tensor]:
        """Return each slot's part of `weights`, in the shape of its tensor."""
        flat = torch.as_tensor(weights)
        return [flat.as_strided(*geometry) for geometry in self._view_geometries]

    def get_mixing_view(self, weights: FloatArray | Tensor) -> Tensor:
        """Return the mixing factor in `weights`, for a map with a factorised slot."""
        return torch.as_tensor(weights)[-math.prod(self.layout[-1]) :].view(self.layout[-1])

    @cached_property
    def _view_geometries(self) -> list[tuple[torch.Size, tuple[int, ...], int]]:
        flat = torch.empty(count_parameters(self.layout))
        parts = torch.split(flat, list_matrix_sizes(self.layout))
        matrices = [part.view(shape) for part, shape in zip(parts, self.layout, strict=True)]
        views = [matrices[slot.matrix_index][:, slot.columns].view(slot.shape) for slot in self.slots]
        return [(view.shape, view.stride(), int(view.storage_offset())) for view in views]

    def read_weights(self, module: nn.Module) -> FloatArray:
        """Return the module's initial tensors as a new flat vector. Factors come from PyTorch's global generator."""
        weights = np.zeros(count_parameters(self.layout), np.float32)
        for slot, view in zip(self.slots, self.get_views(weights), strict=True):
            values = slot.encode_tensor(get_layer(module, slot.layer))
            if slot.factorization:
                values, self.get_mixing_view(weights)[:] = slot.factorization.draw_factors(values)
            if slot.anchor is None or values.any():  # Pages of zeros that are never written take no memory.
                view.copy_(values)
        return weights

    def share_anchors(self, module: nn.Module) -> "WeightMap":
        """Return the map in which each anchor that equals its tensor in `module` is that tensor, and not a copy."""

        def share_anchor(slot: Slot) -> Slot:
            tensor = getattr(get_layer(module, slot.layer), slot.name).detach()
            is_equal = slot.anchor is not None and tensor.dtype == slot.anchor.dtype and tensor.equal(slot.anchor)
            return replace(slot, anchor=tensor) if is_equal else slot

        return replace(self, slots=tuple(map(share_anchor, self.slots)))


def split_complex_tensor(tensor: Tensor) -> Tensor:
    """Return complex values as their real and imaginary parts along a new last axis, and others as they are."""
    return torch.view_as_real(tensor.resolve_conj()) if tensor.is_complex() else tensor


def assign_slots(
    module: nn.Module, buffers: Mapping[str, BufferStorage], factorization: Factorization | None = None
) -> WeightMap:
    """Return the map, with no scales or anchors, of the trainable parameters and of the shared `buffers`."""
    slots: dict[int, Slot] = {}  # By tensor identity.
    shapes: list[tuple[int, int]] = []
    for layer_name, layer in module.named_modules():
        tensors: dict[str, Tensor] = {
            name: tensor for name, tensor in layer.named_parameters(recurse=False) if tensor.requires_grad
        }
        prefix = f"{layer_name}." if layer_name else ""
        state = [*layer.named_buffers(recurse=False), *layer.named_parameters(recurse=False)]
        tensors |= {name: tensor for name, tensor in state if buffers.get(prefix + name, "").startswith("shared")}
        for name, tensor in tensors.items():
            is_parameter = isinstance(tensor, nn.Parameter) and tensor.requires_grad
            if id(tensor) in slots or (is_parameter and not tensor.numel()):
                continue
            is_logarithm = buffers.get(prefix + name) == "shared_logarithm"
            row_count = len(tensor) if is_parameter and tensor.ndim >= 2 else 1
            shape, dtype = split_complex_tensor(tensor).shape, tensor.dtype
            dtype = dtype if dtype in HALF_DTYPES else torch.promote_types(dtype, torch.float32)
            column_count = shape.numel() // row_count
            slot = Slot(layer_name, name, shape, len(shapes), slice(column_count), is_parameter, is_logarithm, dtype)
            if factorization and (layer_name, name) == (factorization.layer, "weight"):
                column_count = factorization.reduced_column_count
                slot = replace(slot, shape=(row_count, column_count), columns=slice(column_count))
                slots[id(tensor)] = replace(slot, factorization=factorization)
            slots.setdefault(id(tensor), slot)
            bias = tensors.get("bias") if name == "weight" and tensor.ndim >= 2 and not dtype.is_complex else None
            if bias is not None and bias.shape == (row_count,) and id(bias) not in slots:
                slots[id(bias)] = replace(slot, name="bias", shape=bias.shape, columns=slice(column_count, None))
                column_count += 1
            shapes.append((row_count, column_count))
    return WeightMap(tuple(slots.values()), (*shapes, *([factorization.mixing_shape] if factorization else [])))


def compress_state(weight_map: WeightMap) -> WeightMap:
    """Return `weight_map` with the units of `format_version` 6 for its shared buffers and frozen parameters.

    An entry moves a value by about 0.1, and noise by about 0.01. The state of an untrained module can be off by any
    factor, so large values move geometrically. A mean counts in deviations, so that small ones are as precise.
    """
    variance_layers = {slot.layer for slot in weight_map.slots if slot.name == "running_var" and slot.is_logarithm}

    def convert_slot(slot: Slot) -> Slot:
        if slot.is_logarithm:
            return replace(slot, scale=SCALES.state_gain)
        is_standardized = slot.name == "running_mean" and slot.layer in variance_layers
        return replace(slot, is_compressed=True, is_standardized=is_standardized)

    slots = tuple(slot if slot.is_parameter else convert_slot(slot) for slot in weight_map.slots)
    return replace(weight_map, slots=slots)


def assign_scales(
    module: nn.Module, weight_map: WeightMap, pretrained_modules: Collection[str], fine_tuning_scale: float | None
) -> WeightMap:
    """Return `weight_map` with the scales and anchors that follow from the module's initial tensors."""
    slots: list[Slot] = []
    is_cnn = any(len(slot.shape) > 2 for slot in weight_map.slots)
    fine_tuning_scale = fine_tuning_scale or (SCALES.cnn_fine_tuning_scale if is_cnn else SCALES.fine_tuning_scale)
    for slot in weight_map.slots:
        tensor = getattr(get_layer(module, slot.layer), slot.name)
        is_pretrained = is_within(slot.path, pretrained_modules)
        if slots and slots[-1].matrix_index == slot.matrix_index:
            scale = slots[-1].scale
        elif not slot.is_parameter:
            scale = slot.scale
        else:
            is_matrix = min(weight_map.layout[slot.matrix_index]) > 1
            row_norm = (
                float(tensor.detach().abs().double().norm()) / math.sqrt(len(tensor)) if is_matrix else 0.0
            ) or 1.0
            low, high = SCALES.row_norm_range
            scale = row_norm * (fine_tuning_scale if is_pretrained else 1 / min(max(row_norm, low), high))
        unscaled = replace(slot, scale=1.0, is_compressed=False)
        anchor = unscaled.encode_tensor(get_layer(module, slot.layer)) if is_pretrained else None
        # A power of two is the same on every CPU, and scales without rounding.
        slots.append(replace(slot, scale=2.0 ** round(math.log2(scale)), anchor=anchor))
    return replace(weight_map, slots=tuple(slots))
