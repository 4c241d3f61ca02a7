"""Converts a fleet definition of `format_version` 1 to 4, for `sheafmesh upgrade` or for one process."""

import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec
import safetensors.numpy
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, FleetDefinition, InputError, NodeConfig
from sheafmesh.config.schema import FLEET_FORMAT_VERSION
from sheafmesh.data.factories import import_user_modules
from sheafmesh.data.stage import get_state_key
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.migrations.definitions import declare_mixed_columns
from sheafmesh.migrations.encoders import UpgradedEncoder, describe_state, upgrade_encoder
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.prototype import EncoderSource, build_prototype
from sheafmesh.node.definition import ModelDefinition, compute_encoder_digest
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.schema import DATABASE_FILENAME
from sheafmesh.tasks.isolation import is_user_factory

Scalings = Mapping[str, Mapping[str, object]]  # The keys `normalization` and `input_scale` of each encoder.

_logger = logging.getLogger(__name__)


def upgrade_fleet(fleet: FleetDefinition, scalings: Scalings) -> FleetDefinition:
    """Return `fleet` in the current format. `scalings`, by sensor or by digest, are those that its nodes had chosen.

    Raise `InputError` if an encoder cannot be built, or if its scaling is not evident and not given.
    """
    if fleet.format_version == FLEET_FORMAT_VERSION:
        return fleet
    try:
        encoders = {sensor: _upgrade_fleet_encoder(fleet, sensor, scalings) for sensor in fleet.encoders}
    except ValueError as error:
        raise InputError(str(error)) from error
    return replace(fleet, encoders=encoders, format_version=FLEET_FORMAT_VERSION)


def _upgrade_fleet_encoder(fleet: FleetDefinition, sensor: str, scalings: Scalings) -> EncoderDefinition:
    source = EncoderSource(sensor, fleet.encoders[sensor], fleet.embedding_size, fleet.seed)
    for key in ("raw_columns", "input_scale", "pretrained_modules", "buffers", "example_length", "inherited"):
        if getattr(source.definition, key) is not None:
            raise ValueError(f"encoders.{sensor}.{key} needs format_version = 5; add it after `sheafmesh upgrade`")
    upgraded = upgrade_encoder(source, fleet.format_version)
    scaling = scalings.get(sensor, scalings.get(upgraded.log_digest)) if upgraded.has_chosen_scaling else {}
    if scaling is None and upgraded.unit_dependence:
        raise ValueError(
            f"encoders.{sensor}: the encoder {upgraded.unit_dependence}, and format_version = {fleet.format_version} "
            f"does not record which readings it got; run `sheafmesh upgrade --normalization {sensor}=auto|none` with "
            "the value that a trained node logs at its start"
        )
    definition = upgraded.declare_scaling(**scaling or {})
    if fleet.format_version < 4 and is_user_factory(definition.factory):
        rules = replace(upgraded.manifest.rules, initializes_zero_weight=True)
        if build_prototype(replace(source, definition=definition, rules=rules)).manifest.zero_weight:
            return replace(definition, inherited=None)  # Its log has never had a gradient.
    return definition


def upgrade_config(config: NodeConfig) -> NodeConfig:
    """Import the node's factories, and return `config` in the current format. Raise `InputError` if that fails.

    An inherited encoder keeps the scaling under which this node's stored model was fitted.
    """
    import_user_modules(config)
    fleets = (config.fleet, *config.earlier_fleets)
    has_inherited = any(encoder.inherited for encoder in config.fleet.encoders.values())
    if not has_inherited and all(fleet.format_version == FLEET_FORMAT_VERSION for fleet in fleets):
        return config
    stored, scalings = read_stored_scalings(config)
    relayed: Scalings = {sensor: {} for fleet in fleets for sensor in fleet.encoders if sensor not in config.sensors}
    fleet, earlier_fleets = upgrade_fleet(config.fleet, {**scalings, **relayed}), []
    for earlier_fleet in config.earlier_fleets:
        try:
            earlier_fleets.append(upgrade_fleet(earlier_fleet, {**scalings, **relayed}))
        except InputError as error:
            _logger.warning("node %s cannot use an earlier fleet definition: %s", config.id, error)
    adapters = dict(config.adapters)
    for sensor, adapter in declare_mixed_columns(adapters, fleet.encoders).items():
        if stored and stored.adapters.get(sensor) in (adapter, adapters[sensor]):
            adapters[sensor] = adapter
    try:
        encoders = {sensor: _keep_scaling(fleet, sensor, scalings) for sensor in fleet.encoders}
    except (OSError, ValueError) as error:
        raise InputError(f"node {config.id}: {error}") from error
    return replace(
        config, fleet=replace(fleet, encoders=encoders), adapters=adapters, earlier_fleets=tuple(earlier_fleets)
    )


def _keep_scaling(fleet: FleetDefinition, sensor: str, scalings: Scalings) -> EncoderDefinition:
    encoder = fleet.encoders[sensor]
    if not encoder.inherited or (digest := compute_encoder_digest(fleet, sensor)) not in scalings:
        return encoder
    _logger.info(
        "the stored model of %s has %s", sensor, ", ".join(f"{k} {v or 1}" for k, v in scalings[digest].items())
    )
    upgraded = UpgradedEncoder(encoder, get_prototype(fleet, sensor).manifest, digest, True, None)
    return upgraded.declare_scaling(**scalings[digest])


def read_stored_scalings(config: NodeConfig) -> tuple[ModelDefinition | None, Scalings]:
    """Return the node's stored definition, if it has one, and the scalings that an earlier release chose, by digest."""
    if not Path(config.data_directory, DATABASE_FILENAME).exists():
        return None, {}
    try:
        with open_store_reader(config) as reader:
            checkpoint = reader.load_checkpoint()
    except StorageError:  # The caller reports it when it opens the store.
        return None, {}
    if checkpoint is None or "definition" not in checkpoint.records:
        return None, {}
    stored, scalings = msgspec.msgpack.decode(checkpoint.records["definition"], type=ModelDefinition), {}
    for sensor, encoder in stored.encoders.items():
        digest = stored.digests[sensor]
        if not is_user_factory(encoder.factory):
            continue
        if stored.format_version < FLEET_FORMAT_VERSION:
            if arrays := safetensors.numpy.load(checkpoint.records.get("private") or safetensors.numpy.save({})):
                scalings[digest] = describe_state(arrays.get(get_state_key(sensor)))
        elif encoder.inherited and encoder.inherited.log_digest == digest:
            scalings[digest] = {"normalization": encoder.normalization, "input_scale": encoder.input_scale}
    return stored, scalings
