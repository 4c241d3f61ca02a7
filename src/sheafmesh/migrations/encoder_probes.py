"""The probes with which releases up to 0.4.0 chose an encoder's pretrained layers and shared buffers."""

from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress

import torch
from torch import Tensor, nn

from sheafmesh.config.schema import BufferStorage
from sheafmesh.model.declarations import has_other_distribution, has_trained_spectrum, sample_values
from sheafmesh.model.manifest import STATISTICS_STORAGE, get_state_tensors, is_within
from sheafmesh.model.prototype import copy_for_training, separate_frozen_parameters
from sheafmesh.tasks.isolation import USER_ERRORS


def sample_matrices(module: nn.Module) -> dict[Tensor, Tensor]:
    """Return sorted values of each parameter of two or more axes."""
    return {tensor: sample_values(tensor) for tensor in module.parameters() if tensor.ndim >= 2 and tensor.numel()}


def find_pretrained_modules(module: nn.Module, factory_values: Mapping[Tensor, Tensor]) -> tuple[str, ...]:
    """Name the layers up to the last trained matrix. `factory_values` were sampled before any file was loaded."""
    names: set[str] = set()
    following_names = []  # Layers without a matrix belong to the matrix before them.
    for name, layer in reversed(list(module.named_modules())):
        following_names.append(name)
        if matrices := [tensor for tensor in layer.parameters(recurse=False) if tensor in factory_values]:
            if names or any(_is_trained_matrix(matrix, factory_values[matrix]) for matrix in matrices):
                names.update(following_names)
            following_names.clear()
    return tuple(_list_covering_names(module, names.union(following_names))) if names else ()


def _is_trained_matrix(matrix: Tensor, factory_values: Tensor) -> bool:
    """Return whether `matrix` has another spectrum or distribution than the factory's random values."""
    return has_trained_spectrum(matrix) or has_other_distribution(matrix, factory_values)


def _list_covering_names(module: nn.Module, layer_names: Collection[str]) -> Iterator[str]:
    """Yield the largest submodules that consist of `layer_names`, and the tensors of the other ones among them."""
    layers, covered_names = dict(module.named_modules()), list[str]()
    for name, layer in layers.items():
        if name not in layer_names or is_within(name, covered_names):
            continue
        if all(other in layer_names for other in layers if is_within(other, [name])):
            covered_names.append(name)
            yield name
        else:
            yield from dict(layer.named_parameters(name, recurse=False)) | dict(
                layer.named_buffers(name, recurse=False)
            )


@torch.no_grad()
def find_buffer_storage(
    module: nn.Module, frozen_layers: tuple[str, ...], example: Tensor, version: int, has_empty_slots: bool
) -> tuple[dict[str, BufferStorage], tuple[str, ...]]:
    """Return the tensors that a fleet of `version` shared or reset, and the shared ones that no update changed."""
    tensors, buffers = get_state_tensors(module), dict(module.named_buffers())
    separate_frozen_parameters(trained := copy_for_training(module, frozen_layers))
    if buffers:
        trained(example.clone())
    results = dict(trained.named_buffers())
    changed_names = [name for name, old in buffers.items() if not old.equal(results.get(name, old))]
    if changed_names:
        trained(torch.cat([example, example]))
    shapes = {name: values.shape for name, values in trained.named_buffers()}
    reshaped_names = [name for name in changed_names if shapes.get(name) != buffers[name].shape]
    if version == 1:
        shared_names = [name for name in buffers if name.rpartition(".")[2] in STATISTICS_STORAGE]
    else:
        changed_names += _find_changing_parameters(module, frozen_layers, example) if version > 3 else []
        shared_names = [name for name in changed_names if tensors[name].is_floating_point()]
        shared_names = [name for name in shared_names if version < 4 or tensors[name].isfinite().all()]
    storage: dict[str, BufferStorage] = dict.fromkeys(changed_names, "reset")
    for name in shared_names:
        is_logarithm = "var" in name.rpartition(".")[2] and bool((tensors[name] >= 0).all())
        has_slot = tensors[name].numel() or has_empty_slots
        storage[name] = "cache" if not has_slot else "shared_logarithm" if is_logarithm else "shared"
    return storage, tuple(
        name
        for name in shared_names
        if name in reshaped_names or not tensors[name].isfinite().all()
        if storage[name].startswith("shared")
    )


def _find_changing_parameters(module: nn.Module, frozen_layers: tuple[str, ...], example: Tensor) -> list[str]:
    if not (names := [name for name, parameter in module.named_parameters() if not parameter.requires_grad]):
        return []

    def run_passes(*batches: Tensor) -> dict[str, Tensor]:
        trained = copy_for_training(module, frozen_layers)
        copies, change = dict(trained.named_parameters()), 0.02 * len(batches)
        for item in copies.values():
            item.data = (1 + change) * item.data.to_dense() + change if item.requires_grad else item.data.clone()
        with torch.random.fork_rng(devices=[]), suppress(*USER_ERRORS):
            for batch in batches:
                trained(batch.clone())
        return {name: copies[name].to_dense() for name in names}

    first, second = run_passes(example), run_passes(example / 2, example, 1000 * (example - 0.5))
    return [name for name in names if not first[name].allclose(second[name], equal_nan=True)]
