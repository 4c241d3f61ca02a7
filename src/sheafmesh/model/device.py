"""Training on a GPU (journal/devices.md).

Only the encoders' passes and the local steps run there. A delta returns to the CPU, which encodes and replays the log,
so the shared weights do not depend on any holder's device.
"""

from dataclasses import replace
from typing import Any

import numpy as np
import torch
from torch import Tensor

from sheafmesh.config import InputError
from sheafmesh.data.module_copy import copy_module
from sheafmesh.model.cost import Cost
from sheafmesh.model.dense import is_plain_mlp
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.prototype import Prototype
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.isolation import USER_ERRORS

# Flat float32 weights or their gradient: a NumPy array on the CPU, whose operators cost less, and elsewhere a tensor.
Vector = Any

# Relative to the largest output. Two devices round bfloat16 differently, by a few times 2 ** -8.
_OUTPUT_TOLERANCE = 0.02


def upload_vector(values: FloatArray, device: str) -> Vector:
    """Return `values` on `device`."""
    return values if device == "cpu" else torch.tensor(values, device=device)


def download_vector(values: Vector) -> FloatArray:
    """Invert `upload_vector`."""
    return np.asarray(values.cpu() if isinstance(values, Tensor) else values)


def compute_norm(values: Vector) -> np.float32:
    """Return the Euclidean norm. It is not finite if an element is not."""
    return np.sqrt(np.float32(float(values @ values)))  # type: ignore[no-any-return]


def verify_device(device: str) -> None:
    """Raise `InputError` if this machine or this build of PyTorch lacks `device`."""
    if (parsed := torch.device(device)).type == "cuda" and (parsed.index or 0) >= torch.cuda.device_count():
        raise InputError(
            f"compute.device = {device!r}: PyTorch {torch.__version__} "
            + (f"finds {torch.cuda.device_count()} CUDA devices" if torch.version.cuda else "was built without CUDA")
        )


def move_prototype(prototype: Prototype, device: str, example: Tensor) -> Prototype:
    """Return `prototype` on `device`. Raise `InputError` if its outputs for `example` are not those of the CPU.

    A plain MLP stays on the CPU, where its whole pass takes less time than the transfers would.
    """
    verify_device(device)
    if is_plain_mlp(prototype.module, prototype.weight_map):
        return prototype
    # The heads are fitted on this device's embeddings, and served on the CPU's.
    torch.backends.cudnn.allow_tf32 = False
    try:
        module = copy_module(prototype.module).to(device)
        with torch.no_grad():
            expected = copy_module(prototype.module)(example.clone())
            error = (copy_module(module)(example.to(device, copy=True)).cpu() - expected).abs().max()
    except USER_ERRORS as cause:
        raise InputError(f"compute.device = {device!r}: the encoder fails there with {cause!r}") from cause
    if not error <= _OUTPUT_TOLERANCE * expected.abs().max():
        raise InputError(f"compute.device = {device!r}: the encoder's outputs differ from the CPU's by {error:.3g}")
    slots = [
        slot if slot.anchor is None else replace(slot, anchor=slot.anchor.to(device))
        for slot in prototype.weight_map.slots
    ]
    return replace(
        prototype,
        device=device,
        module=module,
        weight_map=replace(prototype.weight_map, slots=tuple(slots)),
        initial_state={name: tensor.to(device) for name, tensor in prototype.initial_state.items()},
        cost=_scale_cost(prototype.cost),
        resumed_cost=_scale_cost(prototype.resumed_cost),
    )


def _scale_cost(cost: Cost) -> Cost:
    return Cost(cost.flops / LIMITS.device_speed_ratio, cost.activation_bytes / LIMITS.device_memory_ratio)
