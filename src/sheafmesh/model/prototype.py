"""Builds an encoder's module, and learns by probe passes how it may be trained and what it costs."""

import math
import pkgutil
from collections.abc import Mapping
from contextlib import nullcontext, suppress
from copy import deepcopy
from dataclasses import dataclass, replace
from functools import partial

import safetensors.torch
import torch
from torch import Tensor, nn

from sheafmesh.config import VARIABLE_LENGTH, EncoderDefinition
from sheafmesh.data.independence import FIRST_CHECKED_VERSION, verify_independent_rows
from sheafmesh.data.module_copy import copy_module, get_layer
from sheafmesh.model.cnn import select_factory
from sheafmesh.model.cost import Cost, measure_cost
from sheafmesh.model.earlier_layouts import CachelessDefinition, EmptySlotDefinition
from sheafmesh.model.factorization import find_factorization
from sheafmesh.model.frozen import FrozenSplit, find_split, has_fixed_shapes, record_calls, verify_split
from sheafmesh.model.layers import find_last_layer
from sheafmesh.model.layout import WeightMap, assign_scales, assign_slots
from sheafmesh.model.pretraining import find_pretrained_layers, has_trained_statistics, sample_matrices
from sheafmesh.model.seeding import PortableSampling
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.isolation import USER_ERRORS, is_user_factory

PROBE_LENGTH = 64  # Of a variable-length reading.
_PROBE_ROW_COUNT = 2
_VERSION_1_BUFFER_SUFFIXES = ("running_mean", "running_var")


@dataclass(frozen=True)
class Prototype:
    """What all copies of an encoder share. `module` is never run once this exists.

    `frozen_layers` stay in evaluation mode. `counters` are the initial values of the buffers that training changes and
    that are not in the flat vector. `split` ends the frozen layers, and `resumed_cost` is that of a pass from there.
    `last_layer` names the submodule whose input the kernel heads take. An encoder `needs_second_row` if it fails on a
    batch of one row or gives it other outputs, as after `squeeze()`. `cache_names` are the buffers that training
    reshapes. They never change the flat vector, but have slots, since an encoder's digest covers its layout.
    """

    module: nn.Module
    weight_map: WeightMap
    initial_weights: FloatArray
    frozen_layers: tuple[str, ...]
    counters: Mapping[str, Tensor]
    cost: Cost
    resumed_cost: Cost
    split: FrozenSplit | None = None
    last_layer: str | None = None
    is_user_code: bool = True
    needs_second_row: bool = False
    cache_names: frozenset[str] = frozenset()

    @property
    def is_fine_tuned(self) -> bool:
        """Whether some shared weights are pretrained."""
        return any(slot.anchor is not None for slot in self.weight_map.slots)

    @property
    def is_convolutional(self) -> bool:
        """Whether the encoder is a CNN that trains from random weights, with no frozen layers before them."""
        slots = self.weight_map.slots
        is_new = self.split is None and not self.is_fine_tuned
        return is_new and any(len(slot.shape) > 2 for slot in slots)


def build_prototype(field_name: str, definition: EncoderDefinition, embedding_size: int, version: int) -> Prototype:
    """Return the prototype for a fleet of format `version`. Raise `ValueError` if the definition is unusable."""
    factory_field = f"{field_name}.factory {definition.factory!r}"
    failure = f"{factory_field} failed for input_shape {definition.input_shape}"
    try:
        factory = pkgutil.resolve_name(select_factory(definition, version))
        # A log of version 1 may start from the weights that PyTorch's own kernels give.
        with PortableSampling() if version > 1 else nullcontext():  # type: ignore[no-untyped-call]
            module: nn.Module = factory(definition.input_shape, embedding_size, **deepcopy(definition.arguments))
        _convert_sparse_buffers(module)
        frozen_layers = _list_frozen_layers(module)
        with torch.no_grad():
            inputs = _create_probe(definition, _PROBE_ROW_COUNT, PROBE_LENGTH)
            module.eval()  # An override of `train` may return None.
            output_shape = tuple(module(inputs.clone()).shape)
            if version >= FIRST_CHECKED_VERSION and output_shape == (len(inputs), embedding_size):
                verify_independent_rows(module, inputs)  # Stored layouts depend on the buffers that this leaves.
    except USER_ERRORS as error:  # The factory and the module are the user's code.
        raise ValueError(f"{failure}: {error}") from error
    if output_shape != (len(inputs), embedding_size):
        raise ValueError(
            f"{factory_field} maps {len(inputs)} rows to shape {output_shape}, "
            f"expected ({len(inputs)}, {embedding_size}) from embedding_size"
        )
    factory_values = sample_matrices(module)
    if definition.pretrained_weights is not None:
        _load_weights(module, definition.pretrained_weights, field_name)
    if not any(parameter.requires_grad for parameter in module.parameters()) or not all(
        parameter.isfinite().all() for parameter in module.parameters()
    ):
        raise ValueError(f"{field_name} must have trainable parameters, and all of them finite")
    pretrained_layers = find_pretrained_layers(module, factory_values) if version > 1 else set()
    # A stored log of an earlier version keeps its layout, and given weights are not a product of two factors.
    is_factorized = version > 2 and not pretrained_layers and definition.pretrained_weights is None
    is_factorized &= all(
        item.dtype != torch.float64 and not item.is_complex() for item in module.parameters() if item.requires_grad
    )
    try:
        if version > 3:
            _initialize_zero_output_layer(module, inputs)
        prototype = _probe_module(module, frozen_layers, pretrained_layers, inputs, version, is_factorized, definition)
        prototype = _add_split(prototype, inputs, _create_probe(definition, _PROBE_ROW_COUNT + 2, PROBE_LENGTH + 1))
        with torch.no_grad():
            last_layer = find_last_layer(copy_module(module), inputs)
            is_user_code = is_user_factory(definition.factory)
            needs_second_row = is_user_code and not _accepts_single_row(copy_module(module), inputs)
        return replace(prototype, last_layer=last_layer, is_user_code=is_user_code, needs_second_row=needs_second_row)
    except USER_ERRORS as error:
        raise ValueError(f"{failure} in training mode: {error}") from error


def set_training_mode(module: nn.Module, frozen_layers: tuple[str, ...]) -> None:
    """Put all but the frozen layers in training mode."""
    module.train()
    for name in frozen_layers:
        get_layer(module, name).training = False


def _create_probe(definition: EncoderDefinition, row_count: int, length: int) -> Tensor:
    """Return distinct rows in [0, 1), which are also valid as indices."""
    return torch.rand(row_count, *(length if size == VARIABLE_LENGTH else size for size in definition.input_shape))


def _accepts_single_row(module: nn.Module, inputs: Tensor) -> bool:
    try:
        expected, actual = (module(rows.clone()).clone() for rows in (inputs[[0, 0]], inputs[:1]))
        return actual.shape == expected[:1].shape and torch.allclose(actual, expected[:1], 1e-4, 1e-4, equal_nan=True)
    except USER_ERRORS:
        return False


@torch.no_grad()
def _initialize_zero_output_layer(module: nn.Module, inputs: Tensor) -> None:
    """Initialise a weight of zeros anew if it makes all embeddings equal, since the heads then give no gradient."""
    weights = [item for name, item in module.named_parameters() if item.ndim > 1 or not name.endswith("bias")]
    for matrix in reversed([item for item in weights if item.requires_grad and item.numel() and not item.any()]):
        old_outputs = copy_module(module)(inputs.clone())
        if not old_outputs[0].equal(old_outputs[1]):
            return
        with PortableSampling():  # type: ignore[no-untyped-call]
            nn.init.kaiming_uniform_(matrix, math.sqrt(5)) if matrix.ndim > 1 else matrix.fill_(1)
        outputs = copy_module(module)(inputs.clone())
        # The probe's rows are equal for an encoder that rounds them to tokens.
        if not outputs[0].equal(outputs[1]) or (outputs.any() and not old_outputs.any()):
            return
        matrix.zero_()


@torch.no_grad()
def _find_changing_parameters(module: nn.Module, frozen_layers: tuple[str, ...], inputs: Tensor) -> dict[str, Tensor]:
    """Return the parameters without gradients that a training pass changes, such as moving averages, by name."""
    frozen = {name: parameter for name, parameter in module.named_parameters() if not parameter.requires_grad}
    if not frozen:
        return {}

    def run_passes(*batches: Tensor) -> dict[str, Tensor]:
        trained = copy_module(module)
        set_training_mode(trained, frozen_layers)
        copies, change = dict(trained.named_parameters()), 0.02 * len(batches)
        for item in copies.values():  # An average of the trainable parameters changes only once they do.
            item.data = (1 + change) * item.data.to_dense() + change if item.requires_grad else item.data.clone()
        # The initial weights depend on the generator's later values. A module may refuse these parameters or inputs.
        with torch.random.fork_rng(devices=[]), suppress(*USER_ERRORS):
            for batch in batches:
                trained(batch.clone())
        return {name: copies[name].to_dense() for name in frozen}

    # A weight constraint gives both the same result. The last batch changes a running minimum or maximum.
    first, second = run_passes(inputs), run_passes(inputs / 2, inputs, 1000 * (inputs - 0.5))
    return {name: item for name, item in frozen.items() if not first[name].allclose(second[name], equal_nan=True)}


def _convert_sparse_buffers(module: nn.Module) -> None:
    """Make them dense. Comparisons, copies and recorded programs need a tensor's storage."""
    for layer in module.modules():
        for name, value in list(layer.named_buffers(recurse=False)):
            if value.layout != torch.strided:
                setattr(layer, name, value.to_dense())


def _load_weights(module: nn.Module, path: str, field_name: str) -> None:
    """A file may hold tied weights once, as `safetensors.torch.save_model` writes them, or under each name."""
    try:
        state = safetensors.torch.load_file(path)
        tensors = module.state_dict(keep_vars=True)
        loaded = {id(tensors[name]): values for name, values in state.items() if name in tensors}
        module.load_state_dict({name: loaded[id(t)] for name, t in tensors.items() if id(t) in loaded} | state)
    except (OSError, RuntimeError, safetensors.SafetensorError) as error:
        raise ValueError(f"{field_name}.pretrained_weights {path!r}: {error}") from error


def _list_frozen_layers(module: nn.Module) -> tuple[str, ...]:
    """Return the layers inside a submodule whose parameters are all frozen, and those in evaluation mode."""
    frozen: set[nn.Module] = set()
    for layer in module.modules():
        if {parameter.requires_grad for parameter in layer.parameters()} == {False}:
            frozen.update(layer.modules())
        elif module.training and not layer.training:
            frozen.add(layer)
    return tuple(name for name, layer in module.named_modules() if layer in frozen)


def _probe_module(
    module: nn.Module,
    frozen_layers: tuple[str, ...],
    pretrained_layers: set[str],
    inputs: Tensor,
    version: int,
    is_factorized: bool,
    definition: EncoderDefinition,
) -> Prototype:
    # Each layer's statistics presume those of the layers before it, so a deep network fails while they are on their way
    # to new values: ResNet-18 fell from 65 to 26 points (journal/learning-core.md).
    frozen_layers += tuple(name for name in pretrained_layers if has_trained_statistics(get_layer(module, name)))
    buffers = dict(module.named_buffers())
    changed_names, cache_names = _list_changing_buffers(module, frozen_layers, inputs) if buffers else (set(), set())
    if version > 3:  # They are treated as buffers.
        parameters = _find_changing_parameters(module, frozen_layers, inputs)
        buffers, changed_names = buffers | parameters, changed_names | parameters.keys()
    has_empty_slots = isinstance(definition, EmptySlotDefinition)
    if version == 1:
        shared_names = {name for name in buffers if name.rpartition(".")[2] in _VERSION_1_BUFFER_SUFFIXES}
        weight_map = assign_slots(module, shared_names, None, has_empty_slots)
    else:
        shared_names = {name for name in changed_names if buffers[name].is_floating_point()}
        if version > 3:  # No mean includes infinity, with which a running minimum starts.
            shared_names = {name for name in shared_names if buffers[name].isfinite().all()}
        if isinstance(definition, CachelessDefinition):
            shared_names -= cache_names
        factorization = find_factorization(module, inputs) if is_factorized else None
        weight_map = assign_scales(
            module, assign_slots(module, shared_names, factorization, has_empty_slots), pretrained_layers, version
        )
    counters = {name: buffers[name] for name in changed_names - shared_names}
    cost = measure_cost(module, inputs.clone())
    weights = weight_map.read_weights(module)
    return Prototype(
        module, weight_map, weights, frozen_layers, counters, cost, cost, cache_names=frozenset(cache_names)
    )


def _list_changing_buffers(
    module: nn.Module, frozen_layers: tuple[str, ...], inputs: Tensor
) -> tuple[set[str], set[str]]:
    """Return the names of the buffers that training changes, and of those among them whose shape changes too."""
    trained = copy_module(module)
    set_training_mode(trained, frozen_layers)
    with torch.no_grad():
        trained(inputs.clone())
        results = dict(trained.named_buffers())
        shapes = {name: old.shape for name, old in module.named_buffers() if not old.equal(results.get(name, old))}
        if shapes:
            with torch.random.fork_rng(devices=[]):  # The initial weights depend on the generator's later values.
                trained(torch.cat([inputs, inputs]))
    fixed_names = {name for name, values in trained.named_buffers() if values.shape == shapes.get(name)}
    return set(shapes), shapes.keys() - fixed_names


def _add_split(prototype: Prototype, inputs: Tensor, other_inputs: Tensor) -> Prototype:
    """Return `prototype` with the split after its frozen layers, if one is also right for `other_inputs`."""
    slots, module = prototype.weight_map.slots, prototype.module
    if all(parameter.requires_grad for parameter in module.parameters()):
        return prototype
    changing, perturbed = {get_layer(module, slot.layer) for slot in slots}, copy_module(module)
    names = [name for name, layer in module.named_modules() if changing.isdisjoint(layer.modules())]
    set_training_mode(perturbed, prototype.frozen_layers)
    for slot in slots:
        tensor = getattr(get_layer(perturbed, slot.layer), slot.name)
        tensor.data = tensor.data + 0.01 * torch.rand_like(tensor)
    split = find_split(module, inputs, record_calls(module, names, inputs), record_calls(perturbed, names, inputs))
    perturbed.eval()  # Its other weights show a branch that starts at zero.
    if (
        split is None
        or not all(verify_split(split, item, other_inputs) for item in (module, perturbed))
        or not has_fixed_shapes(split, module, other_inputs)
    ):
        return prototype
    resumed_cost = measure_cost(partial(split.resume_pass, module), split.compute_features(module, inputs))
    return replace(prototype, split=split, resumed_cost=resumed_cost)
