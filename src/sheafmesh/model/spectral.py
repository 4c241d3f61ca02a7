"""PyTorch's spectral normalisation, whose singular vectors a node derives from the weights in place of storing them.

Training keeps those vectors converged, with one power iteration for each batch. An average of several nodes' vectors
would suit no weights, and derived ones are equal on every holder without a byte of traffic.
"""

from collections.abc import Callable, Iterator
from functools import partial

import torch
from torch import nn
from torch.nn.utils import parametrizations, parametrize
from torch.nn.utils.spectral_norm import SpectralNorm

# From the module's initial vectors. Slow convergence means close singular values, and so a small error in the norm.
POWER_ITERATION_COUNT = 32


def list_spectral_vectors(module: nn.Module) -> dict[str, Callable[[], object]]:
    """Return the names of the vectors, each with the function that takes one power iteration of its pair."""
    return {
        f"{path}.{name}".removeprefix("."): iterate
        for path, layer in module.named_modules()
        for names, iterate in _list_layer_vectors(layer)
        for name in names
    }


@torch.no_grad()
def converge_vectors(iterate: Callable[[], object]) -> None:
    """Repeat a function of `list_spectral_vectors`."""
    for _ in range(POWER_ITERATION_COUNT):
        iterate()


def _list_layer_vectors(layer: nn.Module) -> Iterator[tuple[tuple[str, str], Callable[[], object]]]:
    for hook in layer._forward_pre_hooks.values():
        if isinstance(hook, SpectralNorm):
            yield (f"{hook.name}_u", f"{hook.name}_v"), partial(hook.compute_weight, layer, do_power_iteration=True)
    if isinstance(layer, parametrize.ParametrizationList):
        for index, item in enumerate(layer):
            if isinstance(item, parametrizations._SpectralNorm) and hasattr(item, "_u"):
                yield (f"{index}._u", f"{index}._v"), partial(_iterate_parametrization, layer, item)


def _iterate_parametrization(chain: parametrize.ParametrizationList, item: nn.Module) -> None:
    is_training, item.training = item.training, True
    try:
        chain()
    finally:
        item.training = is_training
