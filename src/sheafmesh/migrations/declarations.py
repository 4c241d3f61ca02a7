"""Supplies the declarations that an encoder's table lacks if it was written for release 0.4.0.

That release documented which readings an encoder gets, which layers are pretrained and which buffers are shared. Where
its result follows from the module alone, and was never wrong, it becomes a declaration here, and so part of the hashed
manifest. Any other table stays as it is, and `model/declarations.py` refuses it.
"""

import functools
import logging
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace
from torch import Tensor, nn

from sheafmesh.config import EncoderDefinition, FleetDefinition, format_toml
from sheafmesh.migrations import encoder_probes
from sheafmesh.model import prototype as prototypes
from sheafmesh.model.declarations import Dependence, find_unit_dependences, find_zero_weight
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.manifest import is_within
from sheafmesh.model.prototype import EncoderSource
from sheafmesh.tasks.isolation import is_user_factory

# A logarithm's unit and a gain depended on each node's readings, and a threshold alone has two meanings. Where only a
# later layer needs raw readings, the first one may need normalised ones.
_RAW_DEPENDENCES = {Dependence.INTEGERS, Dependence.SHIFT_OR_DIVISION}
_AMBIGUOUS_DEPENDENCES = {Dependence.LOGARITHM, Dependence.GAIN}

_logger = logging.getLogger(__name__)


def complete_encoder(fleet: FleetDefinition, sensor: str) -> EncoderDefinition:
    """Return the sensor's definition in `fleet`, which has the current format, with the evident declarations."""
    definition = fleet.encoders[sensor]
    has_undeclared_file = definition.pretrained_weights and definition.pretrained_modules is None
    if not (is_user_factory(definition.factory) or has_undeclared_file):
        return definition
    with suppress(ValueError):
        if get_prototype(fleet, sensor).is_inherited or not has_undeclared_file:
            return definition
    source = EncoderSource(sensor, definition, fleet.embedding_size, fleet.seed)
    try:
        return replace(definition, **_find_declarations(msgspec.msgpack.encode(source)))
    except ValueError:  # The next build reports it.
        return definition


@functools.lru_cache(32)
def _find_declarations(cache_key: bytes) -> dict[str, Any]:
    source = msgspec.msgpack.decode(cache_key, type=EncoderSource)
    definition, found = source.definition, dict[str, Any]()
    with source.guard_build():
        module, _, example = prototypes.create_module(source)
        factory_values = encoder_probes.sample_matrices(module)
        prototypes.load_weights(module, definition.pretrained_weights)
        if definition.pretrained_modules is None and (names := _find_pretrained_modules(module, factory_values)):
            found["pretrained_modules"] = names
        if definition.reinitialized_weights is None and (name := find_zero_weight(module, example)[0]):
            found["reinitialized_weights"] = (name,)
        if definition.has_default_normalization():
            dependences = find_unit_dependences(module, example, max_layer_count=1).keys()
            if dependences & _RAW_DEPENDENCES and not dependences & _AMBIGUOUS_DEPENDENCES:
                found["normalization"] = "none"
    prototype = prototypes.build_prototype(replace(source, definition=replace(definition, **found)))
    with source.guard_build():
        if state_names := prototypes.list_undeclared_state(definition, prototype, example):
            storage, unused = encoder_probes.find_buffer_storage(module, prototype.frozen_layers, example, 4, False)
            # "shared_logarithm" was a guess from a buffer's name.
            shared_names = [name for name in state_names if storage.get(name) == "shared" and name not in unused]
            if shared_names:
                found["buffers"] = dict.fromkeys(shared_names, "shared") | (definition.buffers or {})
    if found:
        message = "encoders.%s lacks declarations and gets those of release 0.4.0; `sheafmesh upgrade` writes them: %s"
        _logger.warning(message, source.sensor, " ".join(format_toml(found).split()))
    return found


def _find_pretrained_modules(module: nn.Module, factory_values: dict[Tensor, Tensor]) -> tuple[str, ...]:
    """Name the layers up to the last trained one, unless most of their weights are random, as before a fixed table."""
    values = {tensor: sample for tensor, sample in factory_values.items() if tensor.requires_grad}
    names = encoder_probes.find_pretrained_modules(module, values)
    matrices = [item for name, item in module.named_parameters() if item in values and is_within(name, names)]
    trained_size = sum(item.numel() for item in matrices if encoder_probes.is_trained_matrix(item, values[item]))
    has_trained_input = bool(matrices) and encoder_probes.is_trained_matrix(matrices[0], values[matrices[0]])
    other_size = sum(map(Tensor.numel, matrices)) - trained_size
    return names if has_trained_input and trained_size > other_size else ()
