"""The rule of `encoder_inputs` before `format_version = 4`. A trained encoder must keep the inputs that it had."""

from contextlib import ExitStack

import torch
from torch import Tensor, nn

from sheafmesh.data import encoder_inputs
from sheafmesh.data.encoder_inputs import is_operand_well_scaled


def needs_raw_readings(encoder: nn.Module, raw: Tensor, normalized: Tensor, is_raw_well_scaled: bool) -> bool:
    """Return whether `encoder` gets the rows `raw` rather than their `normalized` form."""
    if not is_raw_well_scaled and _has_scaled_input(encoder, raw.to(torch.float32, copy=True)):
        return True
    if not is_operand_well_scaled(normalized, normalized, len(normalized)):
        # Outliers are the cause, and not the encoder, which had normalised readings before they arrived.
        return encoder_inputs.needs_raw_readings(encoder, raw, normalized, is_raw_well_scaled)
    return not _has_scaled_input(encoder, normalized, is_default=True)


class _LayerReachedError(Exception):
    """Ends a forward pass. Its argument is the inputs of the first layer with parameters."""


def _has_scaled_input(encoder: nn.Module, inputs: Tensor, is_default: bool = False) -> bool:
    """Return whether `inputs` reach the encoder's first layer with parameters well scaled, or as indices.

    An encoder may scale its input itself, take a logarithm or look up tokens, and then it needs the raw readings.
    The answer is `is_default` if no layer can be observed.
    """

    def stop_forward_pass(layer: nn.Module, arguments: tuple[object, ...]) -> None:
        if arguments and isinstance(arguments[0], Tensor):
            raise _LayerReachedError(arguments[0])

    with ExitStack() as hooks, torch.no_grad():
        for layer in encoder.modules():
            if next(layer.parameters(recurse=False), None) is not None and not isinstance(
                layer, torch.jit.ScriptModule
            ):
                hooks.enter_context(layer.register_forward_pre_hook(stop_forward_pass))
        try:
            encoder(inputs)
            return is_default
        except _LayerReachedError as reached:
            values: Tensor = reached.args[0]
        except Exception:  # The encoder is the user's code.
            return False
    if not values.is_floating_point():
        return not is_default
    return is_operand_well_scaled(values, inputs, len(values))
