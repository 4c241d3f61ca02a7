"""Converts the model definitions within stored records, and freezes the input scaling that each node had chosen."""

import logging
from collections.abc import Mapping
from typing import Any

import msgspec
import safetensors.numpy
from msgspec.structs import replace

from sheafmesh.config import AdapterDefinition, EncoderDefinition, NodeConfig
from sheafmesh.config.schema import MIN_FLEET_FORMAT_VERSION
from sheafmesh.data.adapters import ColumnMixingError, build_resizing_adapter
from sheafmesh.data.stage import get_state_key
from sheafmesh.migrations.encoders import describe_state, upgrade_encoder
from sheafmesh.model.prototype import EncoderSource
from sheafmesh.node.definition import ModelDefinition, compute_encoder_digest, locate_weights
from sheafmesh.tasks.isolation import is_user_factory

_RECORD_PREFIXES = ("pinned", "previous/model", "previous/private", "ensemble/members")

_logger = logging.getLogger(__name__)


def upgrade_definitions(config: NodeConfig, stored: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return a checkpoint's records with definitions of the current `format_version`."""
    records = {
        key: upgrade_record(config, value) if key.startswith(_RECORD_PREFIXES) else value
        for key, value in stored.items()
    }
    return records | {"definition": upgrade_record(config, stored["definition"], stored.get("private", b""))}


def upgrade_record(config: NodeConfig, record: bytes, private: bytes = b"") -> bytes:
    """Convert each definition in the MessagePack `record`. Its input states are in `private`, or beside it."""

    def convert_value(value: Any, arrays: bytes) -> Any:
        match value:
            case {"digests": _, "format_version": version} if version < MIN_FLEET_FORMAT_VERSION:
                return _upgrade_definition(config, msgspec.convert(value, ModelDefinition), arrays)
            case [{"digests": _} as definition, bytes() as own_arrays]:
                return [convert_value(definition, own_arrays), own_arrays]
            case dict():
                own_arrays = value.get("private", arrays) if "definition" in value else arrays
                return {key: convert_value(item, own_arrays) for key, item in value.items()}
            case list():
                return [convert_value(item, arrays) for item in value]
        return value

    converted = convert_value(decoded := msgspec.msgpack.decode(record), private)
    return record if converted == decoded else msgspec.msgpack.encode(converted)


def _upgrade_definition(config: NodeConfig, definition: ModelDefinition, private: bytes) -> ModelDefinition:
    """A definition that cannot be built stays as it is, and fails only when a model needs it."""
    try:
        encoders = {
            sensor: _upgrade_stored_encoder(config, definition, sensor, private) for sensor in definition.encoders
        }
    except ValueError as error:
        _logger.warning("node %s cannot convert a stored model: %s", config.id, error)
        return definition
    adapters = declare_mixed_columns(definition.adapters, encoders)
    return replace(definition, encoders=encoders, adapters=adapters, format_version=MIN_FLEET_FORMAT_VERSION)


def _upgrade_stored_encoder(
    config: NodeConfig, definition: ModelDefinition, sensor: str, private: bytes
) -> EncoderDefinition:
    digest = definition.digests[sensor]
    if sensor in config.fleet.encoders and compute_encoder_digest(config.fleet, sensor) == digest:
        return config.fleet.encoders[sensor]
    source = EncoderSource(
        sensor, locate_weights(config, definition, sensor), definition.embedding_size, definition.seed
    )
    upgraded = upgrade_encoder(source, definition.format_version)
    if upgraded.log_digest != digest:
        upgraded = upgrade_encoder(source, definition.format_version, has_empty_slots=True)
    arrays = safetensors.numpy.load(private) if private and upgraded.has_chosen_scaling else {}
    if (state := arrays.get(get_state_key(sensor))) is not None:
        return upgraded.declare_scaling(**describe_state(state))
    return upgraded.declare_scaling(**upgraded.describe_neutral_scaling() if arrays else {})


def declare_mixed_columns(
    adapters: Mapping[str, AdapterDefinition], encoders: Mapping[str, EncoderDefinition]
) -> dict[str, AdapterDefinition]:
    """Return `adapters` with `mixes_columns` for each that did so under a fleet without `strict_input`."""
    declared = dict(adapters)
    for sensor, adapter in adapters.items():
        if sensor in encoders and not is_user_factory(adapter.factory) and "mixes_columns" not in adapter.arguments:
            try:
                build_resizing_adapter(adapter.input_shape, encoders[sensor].input_shape, adapter.arguments.get("axes"))
            except ColumnMixingError:
                declared[sensor] = replace(adapter, arguments=adapter.arguments | {"mixes_columns": True})
            except (TypeError, ValueError):  # The node reports it.
                continue
    return declared
