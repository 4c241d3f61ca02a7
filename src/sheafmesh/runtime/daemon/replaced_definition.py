"""Keeps the definition that a rollout replaces beside `identity_file`, where it survives a wipe."""

import logging
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from sheafmesh.config import FleetDefinition, InputError, NodeConfig, format_toml, load_fleet_definition
from sheafmesh.config.loading import get_served_digests_path, list_earlier_fleet_paths
from sheafmesh.config.overlay import get_overlay_path
from sheafmesh.mixture.records import decode_selection
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import (
    ModelDefinition,
    build_fleet,
    compute_encoder_digest,
    compute_encoder_digests,
    describe_model,
)
from sheafmesh.node.intermediate_models import compute_current_weights
from sheafmesh.node.saved_model import decode_slot_model
from sheafmesh.runtime.fleet.changes import find_replaced_sensors
from sheafmesh.runtime.fleet.earlier_fleets import create_earlier_filename
from sheafmesh.storage.files import replace_file, sync_path

logger = logging.getLogger(__name__)


def keep_replaced_definition(config: NodeConfig, records: Mapping[str, bytes]) -> None:
    """Write the definitions that `records` serve, as `keep_definition` does."""
    if checkpoint.DEFINITION_RECORD not in records:
        return
    selection, definition = decode_selection(records), checkpoint.decode_definition(records)
    trained = definition
    if selection.replaced_id is not None:
        definition = decode_slot_model(records, selection.replaced_id).definition
    keep_definition(config, definition)
    if trained.digests != definition.digests and compute_current_weights(selection):
        keep_definition(config, trained)
    _keep_restored_definition(config)
    _keep_served_digests(config, definition)


def keep_definition(config: NodeConfig, definition: ModelDefinition) -> None:
    """Write `definition` if `config` replaces one of its encoders, and lacks it. A failure is logged."""
    # A removed sensor's name may now be a task's, which `validate_fleet` would refuse.
    kept_encoders = {sensor: item for sensor, item in definition.encoders.items() if sensor not in config.fleet.tasks}
    fleet = build_fleet(config.fleet, definition, kept_encoders)
    is_known = is_earlier_fleet_known(config.omit_published_fleets(), fleet)
    digests = compute_encoder_digests(config.fleet)
    if not is_known and any(digests.get(sensor, digest) != digest for sensor, digest in definition.digests.items()):
        _write_definition(config, fleet)


def delete_outdated_definitions(config: NodeConfig, has_space: bool) -> list[Path]:
    """Delete each earlier file that names a published weights file which no rollout can retain.

    Return the weights files of the other earlier files. Stored models have their own copies, and a manifest has the
    latest replaced definitions.
    """
    kept_paths: list[Path] = []
    published_directory = get_overlay_path(config.identity_file).parent
    for path in list_earlier_fleet_paths(_get_directory(config)):
        try:
            fleet = load_fleet_definition(path)
        except InputError as error:
            logger.warning("an earlier fleet definition is unusable: %s", error)
            continue
        paths = {
            name: Path(item.pretrained_weights) for name, item in fleet.encoders.items() if item.pretrained_weights
        }
        published = [sensor for sensor, item in paths.items() if item.parent.name == published_directory.name]
        if all(_is_encoder_needed(config, fleet, sensor, has_space) for sensor in published):
            kept_paths += paths.values()
        else:
            path.unlink()
    return kept_paths


def _is_encoder_needed(config: NodeConfig, fleet: FleetDefinition, sensor: str, has_space: bool) -> bool:
    """After a wipe, the node fetches the model that it last served, which a rollback may have withdrawn since.

    The manifest does not order the encoders up to its first one, so their files stay while there is space.
    """
    if (history := (config.encoder_histories or {}).get(sensor)) is None:
        return has_space or sensor in config.sensors
    try:
        digest = compute_encoder_digest(fleet, sensor)
    except (OSError, ValueError):  # Its factory may be installed again.
        return has_space
    served = [item for item in config.served_digests if item in history.digests or item in history.withdrawn]
    kept = [item for item in served if item in history.digests]
    is_ordered = digest in history.digests[1:] or digest in history.withdrawn
    if not is_ordered and (has_space or (digest in config.served_digests and not served)):
        return True
    return digest in (*served[-1:], *kept[-1:], *history.digests[-1:])


def is_earlier_fleet_known(config: NodeConfig, fleet: FleetDefinition) -> bool:
    """Return whether one of `config.earlier_fleets` has the encoders of `fleet`."""
    return any(_has_same_encoders(known, fleet) for known in config.earlier_fleets)


def _keep_restored_definition(config: NodeConfig) -> None:
    """Write the node's own definition if an earlier file has it, so that the files show the later ones as withdrawn."""
    definition = describe_model(config, compute_encoder_digests(config.fleet))
    fleet = build_fleet(config.fleet, definition, definition.encoders)
    if config.encoder_histories is None and is_earlier_fleet_known(config, fleet):
        paths = list_earlier_fleet_paths(_get_directory(config))
        if paths and not _has_same_encoders(load_fleet_definition(paths[-1]), fleet):
            _write_definition(config, fleet)


def _keep_served_digests(config: NodeConfig, definition: ModelDefinition) -> None:
    """The earlier files do not show this, since `enroll` also writes those of definitions that no node has run."""
    known_digests = {*config.served_digests, *compute_encoder_digests(config.fleet).values()}
    if new_digests := [digest for digest in definition.digests.values() if digest not in known_digests]:
        path = get_served_digests_path(_get_directory(config) / Path(config.identity_file).name)
        try:
            replace_file(path, "".join(f"{digest}\n" for digest in (*config.served_digests, *new_digests)).encode())
            sync_path(path.parent)
        except OSError as error:
            logger.warning("cannot record the served encoders in %s: %s", path, error.strerror)


def _has_same_encoders(known: FleetDefinition, fleet: FleetDefinition) -> bool:
    return fleet.encoders.keys() <= known.encoders.keys() and not find_replaced_sensors(known, fleet)


def _get_directory(config: NodeConfig) -> Path:
    return (Path(config.data_directory).parent / config.identity_file).parent


def _write_definition(config: NodeConfig, fleet: FleetDefinition) -> None:
    directory, encoders = _get_directory(config), dict(fleet.encoders)
    for sensor, encoder in encoders.items():
        if encoder.pretrained_weights and Path(encoder.pretrained_weights).parent == directory:
            encoders[sensor] = replace(encoder, pretrained_weights=Path(encoder.pretrained_weights).name)
    try:
        path = directory / create_earlier_filename(directory)
        replace_file(path, format_toml(replace(fleet, encoders=encoders)).encode())
        sync_path(directory)
    except OSError as error:
        logger.warning("cannot keep the replaced fleet definition in %s: %s", directory, error.strerror)
