"""Lets an encoder compute in float16 or bfloat16. Its readings, its outputs and its shared weights stay float32."""

from typing import Any

import torch
from torch import Tensor, nn

HALF_DTYPES = (torch.float16, torch.bfloat16)


def add_input_casts(module: nn.Module) -> None:
    """Give each layer with weights of one half precision its inputs in that dtype, as the module's user would."""
    for layer in module.modules():
        is_innermost = isinstance(layer, nn.MultiheadAttention) or next(layer.children(), None) is None
        if is_innermost and not isinstance(layer, torch.jit.ScriptModule) and _find_half_dtype(layer):
            layer.register_forward_pre_hook(_cast_inputs)


def add_output_cast(module: nn.Module) -> None:
    """Make `module` return float32."""
    module.register_forward_hook(_cast_outputs)


def _find_half_dtype(layer: nn.Module) -> torch.dtype | None:
    dtypes = {parameter.dtype for parameter in layer.parameters()}
    return dtype if len(dtypes) == 1 and (dtype := dtypes.pop()) in HALF_DTYPES else None


def _cast_inputs(layer: nn.Module, inputs: tuple[Any, ...]) -> tuple[Any, ...]:
    dtype, casts = _find_half_dtype(layer), {}  # Attention compares its inputs by identity.
    for item in inputs:
        if isinstance(item, Tensor) and item.dtype == torch.float32:
            casts[id(item)] = item.to(dtype)
    return tuple(casts.get(id(item), item) for item in inputs)


def _cast_outputs(_module: nn.Module, _inputs: object, outputs: Tensor) -> Tensor:
    return outputs.float()
