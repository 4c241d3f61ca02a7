"""Encoder modules, bound to flat weight vectors.

A module holds no weights of its own: `Encoder.bind` points it at a vector. So all nodes of a process share one module
per definition and thread.
"""

import dataclasses
import functools
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from operator import attrgetter
from typing import cast

import msgspec
import numpy as np
import torch
from torch import Tensor, nn

from sheafmesh.config import FleetDefinition, InputError, NodeConfig
from sheafmesh.config.schema import MIN_FLEET_FORMAT_VERSION, EncodingRules
from sheafmesh.data.module_copy import copy_module, get_layer
from sheafmesh.data.stage import copy_tensor
from sheafmesh.model.cnn import build_image_encoder
from sheafmesh.model.cost import count_chunks
from sheafmesh.model.declarations import has_changed, verify_dropout, verify_normalization
from sheafmesh.model.dense import is_plain_mlp
from sheafmesh.model.device import Vector, download_vector, move_prototype
from sheafmesh.model.hidden_state import verify_hidden_state
from sheafmesh.model.layout import split_complex_tensor
from sheafmesh.model.manifest import get_state_tensors, hash_weights_file
from sheafmesh.model.mlp import build_mlp_encoder
from sheafmesh.model.parameter_memory import ParameterMemory, allocate_zeros
from sheafmesh.model.parameters import SCALES
from sheafmesh.model.prototype import (
    EncoderSource,
    Prototype,
    build_prototype,
    separate_frozen_parameters,
    set_training_mode,
    verify_prototype,
)
from sheafmesh.model.recomputation import run_recomputed_pass
from sheafmesh.model.spectral import converge_vectors, list_spectral_vectors
from sheafmesh.model.state import EncoderLayout
from sheafmesh.model.statistics import measure_batch_statistics, restart_average
from sheafmesh.storage.types import FloatArray

__all__ = [
    "Encoder",
    "build_image_encoder",
    "build_mlp_encoder",
    "create_initial_weights",
    "get_encoder",
    "get_encoder_layout",
    "get_prototype",
    "verify_declarations",
    "verify_encoders",
]

MAX_CACHED_ENCODERS = 32

_global_hook_lock = threading.RLock()
# By their source, with the digest of the weights file in place of its path.
_pretrained_prototypes = weakref.WeakValueDictionary[bytes, Prototype]()


class Encoder:
    """A copy of a prototype's module. An instance belongs to one thread."""

    def __init__(self, prototype: Prototype, is_releasable: bool = False) -> None:
        """One that `is_releasable` needs a `bind` after each `release_parameters` of its thread."""
        self.prototype = prototype
        self.module = copy_module(prototype.module)
        if _has_global_hook_state(self.module):
            vars(self.module)["forward"] = functools.partial(_run_exclusively, self.module.forward)
        self._slots = prototype.weight_map.slots
        self._layers = [get_layer(self.module, slot.layer) for slot in self._slots]
        self.parameters: list[Tensor] = [
            getattr(layer, slot.name)
            for slot, layer in zip(self._slots, self._layers, strict=True)
            if slot.is_parameter
        ]
        self.has_buffers = len(self.parameters) < len(self._slots)
        self.is_plain_mlp = is_plain_mlp(self.module, prototype.weight_map)
        # An idle thread must not keep an outdated vector alive.
        self._get_bound_weights: Callable[[], Vector] = lambda: None
        self._is_bound_to_tensor = False
        self._bound_views: list[Tensor | None] = []
        self._factors: tuple[Tensor, Tensor]
        self._reset_names = [name for name, storage in prototype.buffers.items() if storage == "reset"]
        spectral_vectors = list_spectral_vectors(self.module) if self._reset_names else {}
        self._power_iterations = {spectral_vectors[name] for name in self._reset_names if name in spectral_vectors}
        self._has_trained = False
        is_mapped = prototype.is_large and prototype.device == "cpu" and not self.is_plain_mlp
        self._memory = ParameterMemory(prototype.weight_map, is_releasable) if is_mapped else None
        self._measured_layers = {
            slot.layer
            for slot, layer in zip(self._slots, self._layers, strict=True)
            if slot.name == "running_mean" and measure_batch_statistics(layer)
        }

    @property
    def has_statistics(self) -> bool:
        """Whether a normalisation layer of PyTorch has shared running statistics."""
        return bool(self._measured_layers)

    @property
    def shares_weights(self) -> bool:
        """Whether the module's parameters may be views of the bound vector."""
        return self._memory is None

    def bind(self, weights: Vector, is_training: bool = False) -> None:
        """Give the module the tensors that `weights` stand for. The module never writes to `weights`."""
        is_bound = weights is self._get_bound_weights() and not (self._memory and self._memory.is_released)
        if is_bound and not is_training and not self.module.training:
            return
        if weights.shape != (expected_shape := self.prototype.initial_weights.shape):
            raise ValueError(f"encoder weights must have shape {expected_shape}, got {weights.shape}")
        if self.prototype.is_user_code and not self.module.training:
            # A module may derive tensors from its weights in evaluation mode, since those change only in training.
            set_training_mode(self.module, self.prototype.frozen_layers)
        if is_training and not self._has_trained:
            separate_frozen_parameters(self.module)
            self._has_trained = True
        array = weights if isinstance(weights, Tensor) else np.require(weights, np.float32, ["C", "W"])
        array = torch.as_tensor(array, device=self.prototype.device)
        views = self.prototype.weight_map.get_views(array)
        loaded = self._memory.load_weights(weights, views) if self._memory else [None] * len(views)
        for slot, layer, view, tensor in zip(self._slots, self._layers, views, loaded, strict=True):
            if tensor is not None:
                getattr(layer, slot.name).data = tensor
                continue
            tensor = slot.decode_values(view)
            if slot.factorization:
                self._factors = tensor, self.prototype.weight_map.get_mixing_view(array)
                tensor = slot.factorization.multiply_factors(*self._factors)
            is_read_only = slot.is_parameter and not self.prototype.is_user_code
            is_own = tensor is not view and tensor.is_contiguous()
            getattr(layer, slot.name).data = tensor if is_read_only or is_own else copy_tensor(tensor)
        for slot, layer in zip(self._slots, self._layers, strict=True) if self.has_buffers else ():
            if slot.is_standardized:
                getattr(layer, slot.name).data *= slot.get_unit(layer)
        for name in self._reset_names:
            attrgetter(name)(self.module).data = self.prototype.initial_state[name].clone()
        for name in self._measured_layers if is_training else ():
            restart_average(get_layer(self.module, name))
        for iterate in self._power_iterations:
            converge_vectors(iterate)
        if is_training and not self.module.training:
            set_training_mode(self.module, self.prototype.frozen_layers)
        elif not is_training and self.module.training:
            self.module.eval()
        self._get_bound_weights, self._is_bound_to_tensor = weakref.ref(weights), isinstance(weights, Tensor)
        pairs = zip(self._slots, views, strict=True) if self.has_buffers else ()
        self._bound_views = [None if slot.is_parameter else view.clone() for slot, view in pairs]

    def compute_frozen_features(self, inputs: Tensor) -> Tensor:
        """Return the results of the layers that training never changes, or `inputs` if there are none."""
        return self.prototype.split.compute_features(self.module, inputs) if self.prototype.split else inputs

    def resume_pass(self, features: Tensor, chunk_rows: int) -> Tensor:
        """Return the outputs for frozen `features`. Backpropagation recomputes a longer pass `chunk_rows` at a time."""
        split = self.prototype.split

        def run(rows: Tensor) -> Tensor:
            if split:
                return split.resume_pass(self.module, rows)
            # A user's module may write to its input.
            return cast(Tensor, self.module(copy_tensor(rows) if self.prototype.is_user_code else rows.contiguous()))

        if len(features) <= chunk_rows:
            return run(features)
        chunks = features.tensor_split(count_chunks(len(features), chunk_rows))
        return torch.cat([run_recomputed_pass(run, chunk) for chunk in chunks])

    def compute_gradient(self, loss: Tensor) -> Vector:
        """Return the gradient of `loss` for the bound vector. A large encoder's accumulates in that vector."""
        flat = allocate_zeros(len(self.prototype.initial_weights), is_dense=True) if self._memory else None
        accumulated: dict[int, Tensor] = {}
        with ExitStack() as cleanup:
            for parameter in self.parameters:
                cleanup.callback(setattr, parameter, "grad", None)
            views = () if flat is None else self.prototype.weight_map.get_views(flat)
            for slot, layer, view in zip(self._slots, self._layers, views, strict=False):
                if slot.is_affine and (parameter := getattr(layer, slot.name)).requires_grad:
                    accumulated[id(parameter)] = view
                    hook = functools.partial(_move_gradient, view)
                    cleanup.enter_context(parameter.register_post_accumulate_grad_hook(hook))
            # A reentrant checkpoint refuses `autograd.grad`, and a global constant may have a graph of its own.
            loss.backward(retain_graph=True)  # type: ignore[no-untyped-call]
            gradients = (accumulated.get(id(item), item.grad) for item in self.parameters)
            pairs = zip(self.parameters, gradients, strict=True)
            return self.flatten_gradients((torch.zeros_like(a) if b is None else b for a, b in pairs), flat)

    def flatten_gradients(self, gradients: Iterator[Tensor], flat: Tensor | None = None) -> Vector:
        """Take the gradients of `self.parameters`, and return that of the bound vector. It is zero for buffers.

        The result overwrites `flat`, if that is given.
        """
        if flat is None:
            flat = torch.empty(len(self.prototype.initial_weights), device=self.prototype.device)
        for slot, view in zip(self._slots, self.prototype.weight_map.get_views(flat), strict=True):
            if not slot.is_parameter:
                view.zero_()
            elif slot.factorization:
                reduced_gradient, mixing_gradient = slot.factorization.compute_gradients(
                    next(gradients), *self._factors
                )
                view.copy_(reduced_gradient).mul_(slot.scale)
                self.prototype.weight_map.get_mixing_view(flat).copy_(mixing_gradient)
            elif slot.scale == 1:
                view.copy_(split_complex_tensor(next(gradients).to_dense()))
            else:
                view.copy_(split_complex_tensor(next(gradients).to_dense())).mul_(slot.scale)
            if slot.is_parameter and slot.anchor is not None and view.ndim > 1:
                # Inputs after a ReLU have a common mean, so a row's mean shifts all outputs, which fixed statistics
                # do not undo (gradient centralisation, Yong et al., 2020).
                view.sub_(view.mean(dim=tuple(range(1, view.ndim)), keepdim=True))
        return self._convert_vector(flat)

    def restore_constants(self) -> list[str]:
        """Undo the changes of training passes to frozen parameters and constant buffers, and return their names."""
        if not (self._has_trained and self.prototype.is_user_code and self.prototype.buffers):
            return []
        set_training_mode(self.module, self.prototype.frozen_layers)  # A layer may merge weights in evaluation mode.
        initial_state, state, changed_names = self.prototype.initial_state, get_state_tensors(self.module), []
        for name, tensor in state.items():
            if self.prototype.buffers.get(name) == "constant" and not tensor.to_dense().equal(
                initial_state[name].to_dense()
            ):
                changed_names += [name] * has_changed(tensor, initial_state[name])
                tensor.data = initial_state[name].detach().clone()
        return changed_names

    def read_buffer_changes(self, statistics_rate: float = SCALES.statistics_rate) -> Vector:
        """Return how the training passes since `bind` have changed the flat vector.

        A normalisation layer's statistics move `statistics_rate` of the way to those of the passes.
        """
        size, device = len(self.prototype.initial_weights), self.prototype.device
        changes = allocate_zeros(size, is_dense=False) if self._memory else torch.zeros(size, device=device)
        if not self.has_buffers:
            return self._convert_vector(changes)
        views = self.prototype.weight_map.get_views(changes)
        for slot, layer, view, bound_view in zip(self._slots, self._layers, views, self._bound_views, strict=True):
            is_unused = slot.path in self.prototype.manifest.rules.unused_slots
            tensor = getattr(layer, slot.name)
            # A momentum copy is a frozen layer, whose parameters another layer changes.
            if bound_view is not None and (layer.training or isinstance(tensor, nn.Parameter)) and not is_unused:
                torch.sub(slot.encode_tensor(layer), bound_view, out=view)
                view *= statistics_rate if slot.layer in self._measured_layers else 1
        return self._convert_vector(changes)

    def _convert_vector(self, flat: Tensor) -> Vector:
        return flat if self._is_bound_to_tensor else download_vector(flat)


def _move_gradient(total: Tensor, parameter: Tensor) -> None:
    if parameter.grad is not None:
        total += parameter.grad
        parameter.grad = None


def _has_global_hook_state(module: nn.Module) -> bool:
    """Return whether a forward hook uses a global dictionary or list, which all copies of the module share."""
    tables = [table for layer in module.modules() for table in (layer._forward_hooks, layer._forward_pre_hooks)]
    hooks = [hook for table in tables for hook in table.values() if hasattr(hook, "__code__")]
    return any(isinstance(hook.__globals__.get(name), dict | list) for hook in hooks for name in hook.__code__.co_names)


def _run_exclusively(forward: Callable[[Tensor], Tensor], inputs: Tensor) -> Tensor:
    with _global_hook_lock:
        return forward(inputs)


def get_encoder(fleet: FleetDefinition, sensor: str, device: str = "cpu") -> Encoder:
    """Return the calling thread's encoder for `sensor`. Raise `ValueError` if its definition is unusable."""
    return _create_encoder(_encode_cache_key(fleet, sensor), device, threading.get_ident())


def get_prototype(fleet: FleetDefinition, sensor: str, device: str = "cpu") -> Prototype:
    """Return what all threads' encoders for `sensor` share. Raise `ValueError` if its definition is unusable."""
    return _build_prototype(_encode_cache_key(fleet, sensor), device)


def verify_encoders(config: NodeConfig) -> None:
    """Raise `InputError` if the node's `compute.device` is missing, or if one of its encoders cannot train there."""
    if (device := config.settings.compute.device) != "cpu":
        for sensor in config.sensors:
            get_prototype(config.fleet, sensor, device)


def verify_declarations(fleet: FleetDefinition) -> None:
    """Raise `InputError` if an encoder lacks a declaration, also one without which a running node still starts."""
    try:
        for sensor, definition in fleet.encoders.items():
            prototype = get_prototype(fleet, sensor)
            if prototype.is_user_code and not prototype.is_inherited:
                with (source := EncoderSource(sensor, definition, fleet.embedding_size, fleet.seed)).guard_build():
                    verify_dropout(prototype.module, example := source.create_example())
                    verify_hidden_state(prototype, definition.buffers or (), example)
                    if definition.has_default_normalization():
                        verify_normalization(prototype.module, example, is_strict=True)
    except ValueError as error:
        raise InputError(str(error)) from error


def get_encoder_layout(fleet: FleetDefinition, sensor: str) -> EncoderLayout:
    """Return the shapes of the matrices in the sensor's flat weight vector."""
    return get_prototype(fleet, sensor).weight_map.layout


def create_initial_weights(fleet: FleetDefinition, sensor: str) -> FloatArray:
    """Return the pretrained or seeded weights, which are the same on every node. Callers must not write to them."""
    return get_prototype(fleet, sensor).initial_weights


def _encode_cache_key(fleet: FleetDefinition, sensor: str) -> bytes:
    if sensor not in fleet.encoders:
        raise ValueError(f"sensor {sensor!r} is not in the fleet's encoders: {', '.join(fleet.encoders)}")
    if fleet.format_version < MIN_FLEET_FORMAT_VERSION:
        raise ValueError(f"format_version = {fleet.format_version}: convert the fleet with `sheafmesh upgrade`")
    rules = EncodingRules(compresses_state=fleet.format_version > MIN_FLEET_FORMAT_VERSION)
    return msgspec.msgpack.encode(
        EncoderSource(sensor, fleet.encoders[sensor], fleet.embedding_size, fleet.seed, rules)
    )


@functools.lru_cache(MAX_CACHED_ENCODERS)
def _create_encoder(cache_key: bytes, device: str, thread_id: int) -> Encoder:
    return Encoder(_build_prototype(cache_key, device), is_releasable=True)


@functools.lru_cache(MAX_CACHED_ENCODERS)
def _build_prototype(cache_key: bytes, device: str) -> Prototype:
    source = msgspec.msgpack.decode(cache_key, type=EncoderSource)
    if device != "cpu":
        with torch.random.fork_rng(devices=()):
            return move_prototype(_build_prototype(cache_key, "cpu"), device, source.create_example())
    # A publication gives the same weights another path. A second prototype would keep them in memory twice.
    content_key = _encode_content_key(source)
    prototype = _pretrained_prototypes.get(content_key) or _build_verified_prototype(source)
    if content_key:
        _pretrained_prototypes[content_key] = prototype
    return prototype


def _encode_content_key(source: EncoderSource) -> bytes:
    """Return b"" without a readable weights file. The build reports an unreadable one."""
    with suppress(OSError):
        if digest := hash_weights_file(source.definition.pretrained_weights):
            definition = msgspec.structs.replace(source.definition, pretrained_weights=digest)
            return msgspec.msgpack.encode(msgspec.structs.replace(source, definition=definition))
    return b""


def _build_verified_prototype(source: EncoderSource) -> Prototype:
    for inherited in source.definition.list_inherited_logs():
        with suppress(ValueError):  # An edited definition is a new encoder, which inherits nothing.
            prototype = build_prototype(msgspec.structs.replace(source, rules=inherited.rules))
            if prototype.manifest.compute_digest() == inherited.manifest_digest:
                return dataclasses.replace(prototype, is_inherited=True)
    verify_prototype(source, prototype := build_prototype(source))
    return prototype
