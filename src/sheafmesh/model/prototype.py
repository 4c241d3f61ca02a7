"""Builds an encoder's module and its manifest, and traces its structure and its cost."""

import pkgutil
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, nullcontext
from copy import deepcopy
from dataclasses import dataclass, replace
from functools import partial

import msgspec
import safetensors.torch
import torch
from torch import Tensor, nn

from sheafmesh.config import VARIABLE_LENGTH, EncoderDefinition
from sheafmesh.config.schema import BufferStorage, EncodingRules
from sheafmesh.data.factories import import_factory, restore_import_seeds, seed_global_generators, verify_equal_builds
from sheafmesh.data.independence import verify_independent_rows
from sheafmesh.data.module_copy import copy_module, get_layer
from sheafmesh.data.readings import describe_example_length
from sheafmesh.model import declarations
from sheafmesh.model.cnn import select_factory
from sheafmesh.model.constants import ConstantsFingerprint, compute_fingerprint
from sheafmesh.model.cost import Cost, measure_cost
from sheafmesh.model.factorization import find_factorization
from sheafmesh.model.frozen import FrozenSplit, find_split, has_fixed_shapes, record_calls, verify_split
from sheafmesh.model.layers import find_last_layer
from sheafmesh.model.layout import WeightMap, assign_scales, assign_slots, compress_state
from sheafmesh.model.manifest import (
    DeclarationError,
    EncoderManifest,
    SharedTensor,
    get_state_tensors,
    hash_weights_file,
    is_within,
    resolve_buffers,
)
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.precision import HALF_DTYPES, add_input_casts, add_output_cast
from sheafmesh.model.seeding import PortableSampling
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.isolation import USER_ERRORS, is_user_factory

DEFAULT_EXAMPLE_LENGTH = 64
_EXAMPLE_ROW_COUNT = 2

# In evaluation mode, PyTorch's transformers would switch to fused kernels and nested tensors. Those compute another
# function than training does at padded steps, fail behind a frozen layer, and cannot be recorded or exported.
torch.backends.mha.set_fastpath_enabled(False)


@contextmanager
def _use_one_thread() -> Iterator[None]:
    """The rounding of a parallel operator, such as the QR decomposition of `orthogonal_`, depends on the count."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)


class EncoderSource(msgspec.Struct, frozen=True, array_like=True):
    """All from which a prototype is built."""

    sensor: str
    definition: EncoderDefinition
    embedding_size: int
    seed: int
    rules: EncodingRules = EncodingRules()

    @property
    def example_length(self) -> int:
        return self.definition.example_length or DEFAULT_EXAMPLE_LENGTH

    def create_example(self, row_count: int = _EXAMPLE_ROW_COUNT, extra_length: int = 0) -> Tensor:
        """Return distinct rows in [0, 1), which are also valid as indices."""
        length, shape = self.example_length + extra_length, self.definition.input_shape
        return torch.rand(row_count, *(length if size == VARIABLE_LENGTH else size for size in shape))

    @contextmanager
    def guard_build(self) -> Iterator[None]:
        """Seed the global generators, and turn any error of the user's code into a `ValueError`."""
        field_name, definition = f"encoders.{self.sensor}", self.definition
        try:
            import_factory(definition.factory)  # An import runs only once, so it must not draw within a build.
            with seed_global_generators(f"{self.seed}/{self.sensor}"), torch.inference_mode(False), _use_one_thread():
                if self.rules.uses_import_seed:
                    restore_import_seeds(definition.factory)
                yield
        except DeclarationError as error:
            raise ValueError(f"{field_name}.{error}") from error
        except USER_ERRORS as error:
            raise ValueError(
                f"{field_name}.factory {definition.factory!r} failed for input_shape {definition.input_shape}: "
                f"{error}{describe_example_length(definition.input_shape, self.example_length)}"
            ) from error


@dataclass(frozen=True)
class Prototype:
    """What all copies of an encoder share. `module` is never run once this exists.

    `frozen_layers` stay in evaluation mode. `buffers` has the storage of each buffer and frozen parameter, and
    `initial_state` their values. `split` ends the frozen layers, and `resumed_cost` is that of a pass from there.
    `last_layer` names the submodule whose input the kernel heads take. An encoder `needs_second_row` if it fails on a
    batch of one row or gives it other outputs, as after `squeeze()`.
    """

    manifest: EncoderManifest
    module: nn.Module
    weight_map: WeightMap
    initial_weights: FloatArray
    frozen_layers: tuple[str, ...]
    buffers: Mapping[str, BufferStorage]
    initial_state: Mapping[str, Tensor]
    cost: Cost
    resumed_cost: Cost
    split: FrozenSplit | None = None
    last_layer: str | None = None
    is_user_code: bool = True
    needs_second_row: bool = False
    fingerprint: ConstantsFingerprint | None = None
    is_inherited: bool = False  # It has the rules of an earlier release.
    device: str = "cpu"  # Of `module`, `initial_state` and the anchors.

    @property
    def is_large(self) -> bool:
        """Whether each copy of the weights is worth releasing as soon as its pass has ended."""
        return len(self.initial_weights) >= LIMITS.large_parameter_count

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


def build_prototype(source: EncoderSource) -> Prototype:
    """Return the prototype that `source` declares. Raise `ValueError` if it cannot be built."""
    with source.guard_build():
        module, frozen_layers, example = create_module(source)
        load_weights(module, source.definition.pretrained_weights)
        prototype = _map_weights(source, module, frozen_layers, example)
        prototype = _add_split(prototype, example, source.create_example(_EXAMPLE_ROW_COUNT + 2, extra_length=1))
        with torch.no_grad():
            last_layer = find_last_layer(copy_module(module), example)
            is_user_code = is_user_factory(source.definition.factory)
            needs_second_row = is_user_code and not _accepts_single_row(copy_module(module), example)
        return replace(
            prototype,
            weight_map=prototype.weight_map.share_anchors(module),
            last_layer=last_layer,
            is_user_code=is_user_code,
            needs_second_row=needs_second_row,
            fingerprint=compute_fingerprint(module, prototype.buffers, example) if is_user_code else None,
        )


def verify_prototype(source: EncoderSource, prototype: Prototype) -> None:
    """Raise `ValueError` if the encoder breaks a rule for user code, or if a default does not suit it."""
    definition, module = source.definition, prototype.module
    other_module = build_prototype(source).module if prototype.is_user_code else None
    with source.guard_build():
        if definition.pretrained_modules is None and (prototype.is_user_code or definition.pretrained_weights):
            declarations.verify_new_layers(
                module, create_module(source)[0] if definition.pretrained_weights else module
            )
        if other_module is None:
            return
        example = source.create_example()
        if (dtype := copy_module(module)(example.clone()).dtype) != torch.float32:
            raise DeclarationError(f"factory {definition.factory!r} returns {dtype}, expected float32; add `.float()`")
        verify_independent_rows(copy_module(module), example)
        verify_equal_builds(module, other_module, example)
        if definition.reinitialized_weights is None:
            declarations.verify_output_layer(module, example)
        if definition.has_default_normalization():
            declarations.verify_normalization(module, example)
        if names := list_undeclared_state(definition, prototype, example):
            raise DeclarationError(declarations.describe_undeclared_state(names))


def list_undeclared_state(definition: EncoderDefinition, prototype: Prototype, example: Tensor) -> list[str]:
    """Return the buffers and frozen parameters that training on `example` changes, against their storage."""
    create_copy = partial(copy_for_training, prototype.module, prototype.frozen_layers)
    return declarations.find_undeclared_state(create_copy, prototype.buffers, definition.buffers or (), example)


def create_module(source: EncoderSource) -> tuple[nn.Module, tuple[str, ...], Tensor]:
    """Within `guard_build`, return the factory's module, its frozen layers and example readings."""
    definition, embedding_size = source.definition, source.embedding_size
    factory = pkgutil.resolve_name(select_factory(definition))
    with PortableSampling() if source.rules.has_portable_sampling else nullcontext():  # type: ignore[no-untyped-call]
        module: nn.Module = factory(definition.input_shape, embedding_size, **deepcopy(definition.arguments))
    _convert_sparse_buffers(module)
    add_input_casts(module)
    frozen_layers, example = _list_frozen_layers(module), source.create_example()
    with torch.no_grad():
        module.eval()  # An override of `train` may return None.
        outputs = module(example.clone())
    if outputs.dtype in HALF_DTYPES:
        add_output_cast(module)
    if (output_shape := tuple(outputs.shape)) != (len(example), embedding_size):
        raise DeclarationError(
            f"factory {definition.factory!r} maps {len(example)} rows to shape {output_shape}, "
            f"expected ({len(example)}, {embedding_size}) from embedding_size"
        )
    return module, frozen_layers, example


def add_pretrained_statistics(
    module: nn.Module, frozen_layers: tuple[str, ...], pretrained_modules: Collection[str]
) -> tuple[str, ...]:
    """Return `frozen_layers` and the pretrained normalisation layers.

    Each layer's statistics presume those of the layers before it, so a deep network fails while they are on their way
    to new values: ResNet-18 fell from 65 to 26 points (journal/learning-core.md).
    """
    return frozen_layers + tuple(
        name
        for name, layer in module.named_modules()
        if is_within(f"{name}.running_var".removeprefix("."), pretrained_modules)
        if declarations.has_trained_statistics(layer)
    )


def _map_weights(
    source: EncoderSource, module: nn.Module, frozen_layers: tuple[str, ...], example: Tensor
) -> Prototype:
    """Return the prototype without its traces. The initial weights depend on the order of the random draws here."""
    definition, rules, pretrained_modules = source.definition, source.rules, source.definition.pretrained_modules or ()
    trainable = [parameter for parameter in module.parameters() if parameter.requires_grad]
    if not trainable or not all(parameter.isfinite().all() for parameter in module.parameters()):
        raise DeclarationError("factory: the encoder must have trainable parameters, and all of them finite")
    known_names = dict(module.named_modules()) | dict(module.named_parameters()) | dict(module.named_buffers())
    for name in set(pretrained_modules) - known_names.keys():
        raise DeclarationError(f"pretrained_modules: the encoder has no {name!r}, only {list(known_names)!r:.300}")
    indices = _reinitialize_weights(module, definition.reinitialized_weights or (), rules.discarded_draws)
    frozen_layers = add_pretrained_statistics(module, frozen_layers, pretrained_modules)
    buffers = resolve_buffers(module, definition.buffers or {}, frozen_layers, rules.unused_slots)
    if next(module.buffers(), None) is not None:  # Running statistics may refuse a training batch.
        separate_frozen_parameters(trained := copy_for_training(module, frozen_layers))
        with torch.no_grad():
            trained(example.clone())
    # Given weights are not a product of two factors.
    is_factorized = rules.allows_factorization and not pretrained_modules and definition.pretrained_weights is None
    is_factorized &= all(item.dtype == torch.float32 for item in trainable)
    weight_map = assign_slots(module, buffers, find_factorization(module, example) if is_factorized else None)
    weight_map = compress_state(weight_map) if rules.compresses_state else weight_map
    if rules.has_step_scales:
        weight_map = assign_scales(module, weight_map, pretrained_modules, rules.fine_tuning_scale)
    cost = measure_cost(module, example.clone())
    manifest, weights = _create_manifest(source, weight_map, indices), weight_map.read_weights(module)
    state = get_state_tensors(copy_for_training(module, frozen_layers)) if buffers else {}
    return Prototype(manifest, module, weight_map, weights, frozen_layers, buffers, state, cost, cost)


def _create_manifest(source: EncoderSource, weight_map: WeightMap, indices: tuple[int, ...]) -> EncoderManifest:
    definition, has_state = source.definition, not all(slot.is_parameter for slot in weight_map.slots)
    tensors = tuple(
        SharedTensor(
            slot.path,
            tuple(slot.shape),
            "parameter" if slot.is_parameter else "shared_logarithm" if slot.is_logarithm else "shared",
            slot.scale,
            slot.anchor is not None,
        )
        for slot in weight_map.slots
    )
    return EncoderManifest(
        sensor=source.sensor,
        factory=select_factory(definition),
        input_shape=definition.input_shape,
        example_length=source.example_length if definition.input_shape[0] == VARIABLE_LENGTH else None,
        arguments=definition.arguments,
        embedding_size=source.embedding_size,
        seed=source.seed,
        weights_digest=hash_weights_file(definition.pretrained_weights),
        scaling=definition.get_scaling(),
        tensors=tensors,
        layout=weight_map.layout,
        reinitialized_indices=indices,
        rules=source.rules if has_state else msgspec.structs.replace(source.rules, compresses_state=False),
    )


def copy_for_training(module: nn.Module, frozen_layers: tuple[str, ...]) -> nn.Module:
    """Return `copy_module` in training mode."""
    set_training_mode(copy := copy_module(module), frozen_layers)
    return copy


def separate_frozen_parameters(module: nn.Module) -> None:
    """Give a copy's frozen parameters their own memory, so that a write to one reaches no other copy."""
    for parameter in module.parameters():
        if not parameter.requires_grad:
            parameter.data = parameter.data.clone()


def set_training_mode(module: nn.Module, frozen_layers: tuple[str, ...]) -> None:
    """Put all but the frozen layers in training mode."""
    module.train()
    for name in frozen_layers:
        get_layer(module, name).training = False


def _accepts_single_row(module: nn.Module, inputs: Tensor) -> bool:
    try:
        expected, actual = (module(rows.clone()).clone() for rows in (inputs[[0, 0]], inputs[:1]))
        return actual.shape == expected[:1].shape and torch.allclose(actual, expected[:1], 1e-4, 1e-4, equal_nan=True)
    except USER_ERRORS:
        return False


@torch.no_grad()
def _reinitialize_weights(
    module: nn.Module, names: Collection[str], discarded_names: Collection[str]
) -> tuple[int, ...]:
    """Draw new values for the parameters `names`, after those for `discarded_names`. Return the former's indices."""
    parameters = {name: parameter for name, parameter in module.named_parameters() if parameter.requires_grad}
    for name in (*discarded_names, *names):
        if name not in parameters:
            raise DeclarationError(
                f"reinitialized_weights: {name!r} is not among the trainable {list(parameters)!r:.300}"
            )
        values = declarations.draw_initial_weight(parameters[name])
        if name in names:
            parameters[name].copy_(values)
    return tuple(map(list(parameters).index, names))


def _convert_sparse_buffers(module: nn.Module) -> None:
    """Make them dense. Comparisons, copies and recorded programs need a tensor's storage."""
    for layer in module.modules():
        for name, value in list(layer.named_buffers(recurse=False)):
            if value.layout != torch.strided:
                setattr(layer, name, value.to_dense())


def load_weights(module: nn.Module, path: str | None) -> None:
    """A file may hold tied weights once, as `safetensors.torch.save_model` writes them, or under each name."""
    if path is None:
        return
    try:
        state = safetensors.torch.load_file(path)
        tensors = module.state_dict(keep_vars=True)
        loaded = {id(tensors[name]): values for name, values in state.items() if name in tensors}
        module.load_state_dict({name: loaded[id(t)] for name, t in tensors.items() if id(t) in loaded} | state)
    except (OSError, RuntimeError, safetensors.SafetensorError) as error:
        raise DeclarationError(f"pretrained_weights {path!r}: {error}") from error


def _list_frozen_layers(module: nn.Module) -> tuple[str, ...]:
    """Return the layers inside a submodule whose parameters are all frozen, and those in evaluation mode."""
    frozen: set[nn.Module] = set()
    for layer in module.modules():
        if {parameter.requires_grad for parameter in layer.parameters()} == {False}:
            frozen.update(layer.modules())
        elif module.training and not layer.training:
            frozen.add(layer)
    return tuple(name for name, layer in module.named_modules() if layer in frozen)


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
