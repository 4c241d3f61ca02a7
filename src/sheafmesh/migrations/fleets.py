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
from sheafmesh.data.loading import load_training_samples
from sheafmesh.data.normalization import fit_input_state
from sheafmesh.data.stage import get_state_key
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.migrations.definitions import declare_mixed_columns
from sheafmesh.migrations.encoders import UpgradedEncoder, describe_state, upgrade_encoder
from sheafmesh.model.declarations import describe_dependences
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.prototype import EncoderSource
from sheafmesh.node.definition import ModelDefinition, compute_encoder_digest
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import ensure_temporary_directory
from sheafmesh.storage.schema import DATABASE_FILENAME
from sheafmesh.tasks.isolation import is_user_factory

# The keys `normalization` and `input_scale` of each encoder. They are empty if any scaling suits the node, because it
# lacks the sensor or its readings needed no change.
Scalings = Mapping[str, Mapping[str, object]]

_NEW_KEYS = (
    "raw_columns",
    "input_scale",
    "pretrained_modules",
    "reinitialized_weights",
    "buffers",
    "example_length",
    "inherited",
)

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
    for key in _NEW_KEYS:
        if getattr(source.definition, key) is not None:
            raise ValueError(f"encoders.{sensor}.{key} needs format_version = 5; add it after `sheafmesh upgrade`")
    upgraded = upgrade_encoder(source, fleet.format_version)
    scaling = scalings.get(sensor, scalings.get(upgraded.log_digest))
    if scaling is None and upgraded.has_chosen_factor:
        raise ValueError(
            f"encoders.{sensor}: the encoder {describe_dependences(upgraded.dependences)}, and only a trained node "
            "records which readings it got; run `sheafmesh upgrade` on the directory of one and copy its fleet.toml, "
            f"or run `sheafmesh upgrade --normalization {sensor}=auto|none --input-scale {sensor}=FACTOR`"
        )
    definition = upgraded.declare_scaling(
        **(scaling or upgraded.infer_scaling()) if upgraded.has_chosen_scaling else {}
    )
    if upgraded.zero_weight:  # Its log has never had a gradient.
        return replace(definition, reinitialized_weights=(upgraded.zero_weight,), inherited=None)
    return definition


def upgrade_config(config: NodeConfig) -> NodeConfig:
    """Import the node's factories, and return `config` in the current format. Raise `InputError` if that fails.

    An inherited encoder keeps the scaling under which this node's stored model was fitted.
    """
    ensure_temporary_directory(Path(config.identity_file).parent)
    import_user_modules(config)
    fleets = (config.fleet, *config.earlier_fleets)
    has_inherited = any(encoder.inherited for encoder in config.fleet.encoders.values())
    is_current = not has_inherited and all(fleet.format_version == FLEET_FORMAT_VERSION for fleet in fleets)
    stored, scalings = (None, {}) if is_current else read_stored_scalings(config)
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
    if not encoder.inherited or not scalings.get(digest := compute_encoder_digest(fleet, sensor)):
        return encoder
    _logger.info(
        "the stored model of %s has %s", sensor, ", ".join(f"{k} {v or 1}" for k, v in scalings[digest].items())
    )
    upgraded = UpgradedEncoder(encoder, get_prototype(fleet, sensor).manifest, digest, True)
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
                state = arrays.get(get_state_key(sensor))
                is_unchanged = state is None and _has_well_scaled_readings(config, sensor, stored.format_version)
                scalings[digest] = {} if is_unchanged else describe_state(state)
        elif encoder.inherited and encoder.inherited.log_digest == digest:
            scalings[digest] = {"normalization": encoder.normalization, "input_scale": encoder.input_scale}
    return stored, scalings


def _has_well_scaled_readings(config: NodeConfig, sensor: str, version: int) -> bool:
    """Return whether a normalisation leaves the stored readings unchanged. The lack of a state then shows no choice."""
    if sensor not in config.sensors:
        return False
    encoder = replace(config.fleet.encoders[sensor], normalization="auto", input_scale=None, raw_columns=None)
    config = replace(config, fleet=replace(config.fleet, encoders=config.fleet.encoders | {sensor: encoder}))
    try:
        with open_store_reader(config) as reader:
            samples = load_training_samples(config, reader)
        return sensor in samples.inputs and fit_input_state(config, sensor, samples, is_rounded=version < 3) is None
    except (StorageError, ValueError):  # The node reports it.
        return False
