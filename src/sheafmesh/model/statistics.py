"""The running statistics of normalisation layers, and other shared state that follows the readings, not a gradient.

A layer's own momentum suits thousands of batches, and a series of local steps has about ten. So a pass measures the
statistics of its batch, and each step moves the stored ones a fixed part of the way (journal/module-state.md).
"""

import torch
from torch import nn
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

from sheafmesh.model.layout import Slot, WeightMap
from sheafmesh.model.parameters import SCALES, STEPS
from sheafmesh.storage.types import FloatArray


def measure_batch_statistics(layer: nn.Module) -> bool:
    """Make PyTorch's normalisation `layer` replace its statistics in a training pass. Return False for other layers."""
    if not isinstance(layer, _NormBase) or layer.momentum == 0:
        return False
    # Without a momentum, PyTorch's own batch normalisation averages all its calls since `restart_average`.
    layer.momentum = None if type(layer).forward is _BatchNorm.forward else 1.0
    return True


def restart_average(layer: nn.Module) -> None:
    """Prepare a layer that `measure_batch_statistics` has accepted for a training pass."""
    layer.get_buffer("num_batches_tracked").zero_()


def limit_statistics(weight_map: WeightMap, weights: FloatArray, delta: FloatArray) -> None:
    """Shrink the shared state in `delta`, a change to `weights`, the more the further it would move.

    The state then follows the nodes that agree with each other, like a Cauchy M-estimator, and readings in wrong units
    have less influence than ordinary ones.
    """
    layers: dict[str, list[tuple[Slot, torch.Tensor, torch.Tensor]]] = {}
    for item in zip(weight_map.slots, weight_map.get_views(weights), weight_map.get_views(delta), strict=True):
        if not item[0].is_parameter:
            layers.setdefault(item[0].layer, []).append(item)
    for items in layers.values():
        squared_distance = sum(float(_measure_distances(*item).double().square().mean()) for item in items)
        for *_, change in items:
            change /= 1 + squared_distance / SCALES.statistics_distance**2


def _measure_distances(slot: Slot, values: torch.Tensor, change: torch.Tensor) -> torch.Tensor:
    """Return the steps' movement as a difference of logarithms, or relative to the values if they exceed 1."""
    change = change / STEPS.delta_scale
    if slot.is_logarithm:
        return slot.scale * change
    old, new = slot.decode_values(values), slot.decode_values(values + change)
    return (new - old) / (1 + old.abs())
