"""Rewrites the fleet definitions of a fleet directory, or of a node's directory, in the current format.

The input scalings that an earlier release chose come from the caller, or from the nodes' data directories.

Invariant: nothing is written until every file has been converted. A definition names the same logs before and after,
so the files may be replaced, and copied to the nodes, in any order.
"""

import logging
import os
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from sheafmesh.config import (
    EncoderDefinition,
    FleetDefinition,
    InputError,
    format_toml,
    load_node_config,
    prefix_input_errors,
    read_toml,
)
from sheafmesh.config.loading import convert_deployed_fleet, list_earlier_fleet_paths
from sheafmesh.config.schema import InheritedEncoder
from sheafmesh.migrations.fleets import declare_inherited_scaling, upgrade_fleet
from sheafmesh.migrations.scalings import Scalings, read_stored_scalings
from sheafmesh.model.encoders import get_prototype
from sheafmesh.runtime.fleet.baselines import add_missing_baselines
from sheafmesh.runtime.fleet.enrollment import FLEET_FILENAME, NODE_FILENAME
from sheafmesh.storage.files import lock_directory, replace_file, sync_path
from sheafmesh.tasks.isolation import is_user_factory

_logger = logging.getLogger(__name__)


def upgrade_directory(
    directory: Path, scalings: Scalings, is_dry_run: bool = False, replaces_stored: bool = False
) -> list[Path]:
    """Convert the files of an earlier format, and return their paths.

    `scalings` are by sensor, and also correct a converted file. With `replaces_stored`, they override a node's choice.
    """
    if (descriptor := lock_directory(directory)) is None:
        raise InputError(f"{directory} is in use by another command")
    try:
        contents = _convert_files(directory, scalings, replaces_stored)
        if not is_dry_run:
            add_missing_baselines(directory, NODE_FILENAME)
        for path, content in contents.items() if not is_dry_run else ():
            replace_file(path, content.encode())
            sync_path(path.parent)
        return list(contents)
    finally:
        os.close(descriptor)


def _convert_files(directory: Path, scalings: Scalings, replaces_stored: bool) -> dict[Path, str]:
    directories = [*sorted(directory.glob("nodes/*")), directory]
    paths = [item / name for item in directories for name in (NODE_FILENAME, FLEET_FILENAME) if (item / name).exists()]
    if not paths:
        raise InputError(f"{directory} has no {FLEET_FILENAME}")
    conversion = _Conversion(_read_nodes_scalings(paths), scalings, replaces_stored)
    tables = {path: read_toml(path) for path in (*list_earlier_fleet_paths(*directories), *paths)}
    fleet_tables = {path: tables[path].get("fleet") if path.name == NODE_FILENAME else tables[path] for path in paths}
    current_tables = {path: table for path, table in fleet_tables.items() if isinstance(table, dict)}
    for path, table in current_tables.items():
        conversion.record_declared_logs(table, path)
    sensors = {sensor for table in current_tables.values() for sensor in table["encoders"]}
    for sensor in scalings.keys() - sensors:
        raise InputError(f"sensor {sensor!r} is not one of the fleet's: {', '.join(sorted(sensors))}")
    changed = [
        path for path in tables if path not in fleet_tables and conversion.convert_earlier_table(tables[path], path)
    ]
    changed += [path for path, table in current_tables.items() if conversion.convert_table(table, path)]
    return {path: format_toml(tables[path]) for path in changed}


def _read_nodes_scalings(paths: Sequence[Path]) -> Scalings:
    """Return, by digest, the most frequent scaling in the data directories of the nodes among `paths`."""
    choices = defaultdict[str, list[Mapping[str, object]]](list)
    for path in paths:
        if path.name == NODE_FILENAME:
            for digest, scaling in read_stored_scalings(load_node_config(path))[1].items():
                choices[digest].append(scaling)
    return {
        digest: max(filter(None, items), key=items.count, default=dict[str, object]())
        for digest, items in choices.items()
    }


class _Conversion:
    """Converts each file's table in place. `declared` has the caller's scalings, by sensor."""

    def __init__(self, stored: Scalings, declared: Scalings, replaces_stored: bool) -> None:
        self._scalings, self._declared, self._replaces_stored = dict(stored), declared, replaces_stored
        self._earlier_logs = defaultdict[str, dict[str, InheritedEncoder]](dict)  # By sensor and manifest digest.

    def convert_earlier_table(self, table: dict[str, Any], path: Path) -> bool:
        """Return whether the table of a replaced definition has changed. One that does not convert stays as it is."""
        try:
            old_fleet = convert_deployed_fleet(table, path)
            fleet = upgrade_fleet(old_fleet, self._scalings)
        except InputError as error:
            _logger.warning("note: %s is not converted: %s", path, error)
            return False
        for sensor, encoder in fleet.encoders.items():
            for log in encoder.list_inherited_logs():
                self._earlier_logs[sensor][log.manifest_digest] = replace(log, earlier_logs=())
        return _update_table(table, old_fleet, fleet)

    def record_declared_logs(self, table: dict[str, Any], path: Path) -> None:
        """Let the caller's scalings apply to the replaced definitions that share an encoder with `table`."""
        for sensor, encoder in self._convert_fleet(convert_deployed_fleet(table, path), path).encoders.items():
            if sensor in self._declared and encoder.inherited:
                self._scalings[encoder.inherited.log_digest] = self._declared[sensor]

    def convert_table(self, table: dict[str, Any], path: Path) -> bool:
        """Return whether the table of a current definition has changed."""
        fleet = self._convert_fleet(old_fleet := convert_deployed_fleet(table, path), path)
        encoders = {sensor: self._add_earlier_logs(sensor, encoder) for sensor, encoder in fleet.encoders.items()}
        return _update_table(table, old_fleet, replace(fleet, encoders=encoders))

    def _convert_fleet(self, old_fleet: FleetDefinition, path: Path) -> FleetDefinition:
        with prefix_input_errors(path):
            fleet = upgrade_fleet(old_fleet, {**self._scalings, **self._declared}, is_for_all_nodes=True)
            if not (sensors := fleet.encoders.keys() & self._declared.keys()):
                return fleet
            try:
                encoders = {sensor: self._declare_scaling(fleet, sensor, fleet is old_fleet) for sensor in sensors}
            except (OSError, ValueError) as error:
                raise InputError(str(error)) from error
            return replace(fleet, encoders=fleet.encoders | encoders)

    def _declare_scaling(self, fleet: FleetDefinition, sensor: str, was_converted: bool) -> EncoderDefinition:
        encoder = fleet.encoders[sensor]
        if not is_user_factory(encoder.factory) or not get_prototype(fleet, sensor).is_inherited:
            return encoder
        if was_converted:
            encoder = declare_inherited_scaling(fleet, sensor, self._declared[sensor])
        if encoder.inherited and self._replaces_stored:
            return replace(encoder, inherited=replace(encoder.inherited, replaces_stored_scaling=True))
        return encoder

    def _add_earlier_logs(self, sensor: str, encoder: EncoderDefinition) -> EncoderDefinition:
        """An edit that restores a replaced definition then resumes its log."""
        if not (inherited := encoder.inherited):
            return encoder
        logs = self._earlier_logs[sensor] | {log.manifest_digest: log for log in inherited.earlier_logs}
        earlier_logs = tuple(log for _, log in sorted(logs.items()) if log.log_digest != inherited.log_digest)
        return replace(encoder, inherited=replace(inherited, earlier_logs=earlier_logs))


def _update_table(table: dict[str, Any], old_fleet: FleetDefinition, fleet: FleetDefinition) -> bool:
    """Write `fleet` to the `table` of `old_fleet`, and return whether they differ."""
    if fleet == old_fleet:
        return False
    for sensor, encoder in fleet.encoders.items():
        relative_path = table["encoders"][sensor].get("pretrained_weights")
        table["encoders"][sensor] = msgspec.to_builtins(encoder) | {"pretrained_weights": relative_path}
    table["format_version"] = fleet.format_version
    table.pop("strict_input", None)
    return True
