"""Converts a fleet definition of `format_version` 1 to 4, for `sheafmesh upgrade` or for one process."""

import logging
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, FleetDefinition, InputError, NodeConfig
from sheafmesh.config.schema import MIN_FLEET_FORMAT_VERSION
from sheafmesh.data.factories import import_user_modules
from sheafmesh.migrations.definitions import declare_mixed_columns
from sheafmesh.migrations.encoders import UpgradedEncoder, upgrade_encoder
from sheafmesh.migrations.scalings import PossibleGuess, Scalings, keep_scalings, read_stored_scalings
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.prototype import EncoderSource
from sheafmesh.node.definition import compute_encoder_digest
from sheafmesh.storage.files import ensure_temporary_directory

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


def upgrade_fleet(fleet: FleetDefinition, scalings: Scalings, is_for_all_nodes: bool = False) -> FleetDefinition:
    """Return `fleet` in the current format. `scalings`, by sensor or by digest, are those that its nodes had chosen.

    Raise `InputError` if an encoder cannot be built, or if its scaling is not evident and not given. An empty scaling
    suits only the node that has it, so with `is_for_all_nodes` it counts as given only for a logarithm.
    """
    if fleet.format_version >= MIN_FLEET_FORMAT_VERSION:
        return fleet
    try:
        encoders = {
            sensor: _upgrade_fleet_encoder(fleet, sensor, scalings, is_for_all_nodes) for sensor in fleet.encoders
        }
    except ValueError as error:
        raise InputError(str(error)) from error
    return replace(fleet, encoders=encoders, format_version=MIN_FLEET_FORMAT_VERSION)


def _upgrade_fleet_encoder(
    fleet: FleetDefinition, sensor: str, scalings: Scalings, is_for_all_nodes: bool
) -> EncoderDefinition:
    source = EncoderSource(sensor, fleet.encoders[sensor], fleet.embedding_size, fleet.seed)
    for key in _NEW_KEYS:
        if getattr(source.definition, key) is not None:
            raise ValueError(f"encoders.{sensor}.{key} needs format_version = 5; add it after `sheafmesh upgrade`")
    upgraded = upgrade_encoder(source, fleet.format_version)
    scaling = scalings.get(sensor, scalings.get(upgraded.log_digest))
    if upgraded.zero_weight:  # Its log has never had a gradient. The new one's name must not depend on a node's choice.
        scaling = scalings.get(sensor) or {"normalization": upgraded.evident_normalization}
    is_unknown = scaling is None or (is_for_all_nodes and not scaling and not upgraded.has_logarithm)
    if upgraded.has_chosen_scaling and is_unknown and upgraded.evident_normalization is None:
        raise ValueError(
            f"encoders.{sensor}: the encoder changes its readings before its first layer, or hides that layer from "
            "forward hooks, and only a trained node with readings outside unit range records which it needs; run "
            "`sheafmesh upgrade` on the directory of one and copy its fleet.toml, or run "
            f"`sheafmesh upgrade --normalization {sensor}=auto|none --input-scale {sensor}=FACTOR`"
        )
    scaling = (scaling or upgraded.describe_neutral_scaling()) if upgraded.has_chosen_scaling else {}
    definition = upgraded.declare_scaling(**scaling)
    if upgraded.zero_weight:
        return replace(definition, reinitialized_weights=(upgraded.zero_weight,), inherited=None)
    return definition


def upgrade_config(config: NodeConfig) -> NodeConfig:
    """Import the node's factories, and return `config` in the current format. Raise `InputError` if that fails.

    An inherited encoder keeps the scaling under which this node's stored model was fitted, unless that may be a guess.
    """
    ensure_temporary_directory(Path(config.identity_file).parent)
    import_user_modules(config)
    fleets = (config.fleet, *config.earlier_fleets)
    has_inherited = any(encoder.inherited for encoder in config.fleet.encoders.values())
    is_current = not has_inherited and all(fleet.format_version >= MIN_FLEET_FORMAT_VERSION for fleet in fleets)
    stored, scalings = (None, {}) if is_current else read_stored_scalings(config)
    if stored:
        keep_scalings(config, scalings)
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
        encoders = {sensor: _keep_scaling(config, fleet, sensor, scalings) for sensor in fleet.encoders}
    except (OSError, ValueError) as error:
        raise InputError(f"node {config.id}: {error}") from error
    return replace(
        config, fleet=replace(fleet, encoders=encoders), adapters=adapters, earlier_fleets=tuple(earlier_fleets)
    )


def declare_inherited_scaling(fleet: FleetDefinition, sensor: str, scaling: Mapping[str, object]) -> EncoderDefinition:
    """Return the sensor's encoder with `scaling` and the same log, which it must have inherited."""
    encoder, digest = fleet.encoders[sensor], compute_encoder_digest(fleet, sensor)
    declared = UpgradedEncoder(encoder, get_prototype(fleet, sensor).manifest, digest, True).declare_scaling(**scaling)
    assert encoder.inherited and declared.inherited
    if encoder.inherited.log_digest != digest:
        return declared
    return replace(declared, inherited=replace(encoder.inherited, manifest_digest=declared.inherited.manifest_digest))


def _keep_scaling(config: NodeConfig, fleet: FleetDefinition, sensor: str, scalings: Scalings) -> EncoderDefinition:
    encoder = fleet.encoders[sensor]
    if sensor not in config.sensors or not encoder.inherited or encoder.inherited.replaces_stored_scaling:
        return encoder
    if not scalings or (scaling := scalings.get(compute_encoder_digest(fleet, sensor))) is None:
        return encoder
    if isinstance(scaling, PossibleGuess) and scaling["normalization"] != encoder.normalization:
        _logger.warning(
            "node %s gives %s the declared normalization %s, since release 0.5.0 may have guessed the stored %s",
            *(config.id, sensor, encoder.normalization, scaling["normalization"]),
        )
        return encoder
    if scaling:
        values = ", ".join(f"{key} {value or 1}" for key, value in scaling.items())
        _logger.info("the stored model of %s has %s", sensor, values)
    return declare_inherited_scaling(fleet, sensor, scaling or {"input_scale": None})
