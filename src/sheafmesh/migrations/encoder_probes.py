"""The probes with which releases up to 0.4.0 chose an encoder's pretrained layers, shared buffers and readings."""

from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from typing import Any, Literal

import torch
from torch import Tensor, nn
from torch.utils._python_dispatch import TorchDispatchMode

from sheafmesh.config.schema import BufferStorage
from sheafmesh.data.module_copy import copy_module
from sheafmesh.data.tensors import get_address, index_tensors, list_dense_tensors, list_read_tensors
from sheafmesh.model.declarations import has_other_distribution, has_trained_spectrum, sample_values
from sheafmesh.model.manifest import STATISTICS_STORAGE, get_state_tensors, is_within
from sheafmesh.model.prototype import copy_for_training, separate_frozen_parameters
from sheafmesh.tasks.isolation import USER_ERRORS

# Release 0.4.0 took a trainable offset or factor of this mean magnitude for a constant, and not for a layer.
_MIN_CONSTANT_MAGNITUDE = 8.0
_PROBE_MAGNITUDES = (1.0, 1e-9, 1e9)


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


@torch.no_grad()
def find_evident_normalization(module: nn.Module, example: Tensor, uses_hooks: bool) -> Literal["auto", "none"] | None:
    """Return the choice of the earlier releases if it follows from the module, and None if it took the readings too.

    They normalised the readings for a first layer that gets all of them unchanged, and never for one that gets tokens.
    Before `format_version = 4` the probe `uses_hooks`, and took the first layer that runs one for the first layer.
    """
    generator = torch.Generator().manual_seed(0)
    for magnitude in _PROBE_MAGNITUDES:
        inputs = magnitude * (2 * torch.rand(example.shape, generator=generator) - 1)
        finder = _OperandFinder(copy := copy_module(module), tracked := inputs.clone())
        outputs = None
        with torch.random.fork_rng(devices=[]), suppress(*USER_ERRORS), finder:
            outputs = copy(tracked)
        has_tokens = (operand := finder.operand) is not None and _is_integer(operand)
        if has_tokens and not (uses_hooks and _has_unhooked_tokens(module, example)):
            return "none"
        if operand is None or operand.is_complex() or (magnitude == 1 and (outputs is None or outputs.isnan().any())):
            return None
        operands = ([] if has_tokens else [operand]) + (_find_hooked_input(module, inputs) if uses_hooks else [])
        if any(set(item.flatten().tolist()) - {0} != set(inputs.flatten().tolist()) - {0} for item in operands):
            return None
    return "auto"


def _is_integer(tensor: Tensor) -> bool:
    return not (tensor.is_floating_point() or tensor.is_complex())


def _has_unhooked_tokens(module: nn.Module, example: Tensor) -> bool:
    """Return whether the first hook gets no tokens, and `module` accepts the range of normalised readings."""
    inputs = torch.linspace(-3, 3, example.numel()).view(example.shape)
    with torch.random.fork_rng(devices=[]), suppress(*USER_ERRORS):
        copy_module(module)(inputs.clone())
        return not any(map(_is_integer, _find_hooked_input(module, inputs)))
    return False


def _find_hooked_input(module: nn.Module, inputs: Tensor) -> list[Tensor]:
    """Return the first positional input that a forward hook of a layer with parameters gets, if there is one."""
    copy, layer_inputs = copy_module(module), list[Tensor]()

    def record_input(_: nn.Module, arguments: tuple[object, ...]) -> None:
        if not layer_inputs and arguments and isinstance(arguments[0], Tensor):
            layer_inputs.append(arguments[0].detach().clone())

    for layer in copy.modules():
        if list(layer.parameters(recurse=False)) and not isinstance(layer, torch.jit.ScriptModule):
            layer.register_forward_pre_hook(record_input)
    with torch.random.fork_rng(devices=[]), suppress(*USER_ERRORS):
        copy(inputs.clone())
    return layer_inputs


class _OperandFinder(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Finds the first values from the readings that meet a parameter, other than a constant offset or factor."""

    def __init__(self, module: nn.Module, inputs: Tensor) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.operand: Tensor | None = None
        parameters = list_dense_tensors(list(module.parameters()))
        self._readings, self._weights = index_tensors(inputs), index_tensors(parameters)
        self._learned = index_tensors(
            [item for item in parameters if item.requires_grad and item.abs().mean() < _MIN_CONSTANT_MAGNITUDE]
        )

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if self.operand is not None:
            return func(*args, **(kwargs or {}))
        tensors = list_read_tensors(func, args)
        readings = [item for item in tensors if get_address(item) in self._readings]
        addresses = set(map(get_address, tensors))
        is_arithmetic = func.overloadpacket.__name__.rstrip("_") in ("add", "sub", "mul", "div")
        weights = (self._learned if is_arithmetic else self._weights).keys() - self._readings.keys()
        if readings and not addresses.isdisjoint(weights):
            self.operand = max(readings, key=Tensor.numel).clone()
        result = func(*args, **(kwargs or {}))
        for table in (self._readings, self._weights, self._learned):
            if not addresses.isdisjoint(table):  # A mask holds no values, and neither do the lengths that it gives.
                table |= index_tensors([item for item in list_dense_tensors(result) if item.dtype != torch.bool])
        return result
