"""Rewrites the fleet definitions of a fleet directory, or of a node's directory, in the current format.

The input scalings that an earlier release chose come from the caller, or from the nodes' data directories.

Invariant: nothing is written until every file has been converted. A definition names the same logs before and after,
so the files may be replaced, and copied to the nodes, in any order.
"""

import os
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from sheafmesh.config import InputError, format_toml, load_node_config, prefix_input_errors, read_toml
from sheafmesh.config.loading import convert_deployed_fleet, list_earlier_fleet_paths
from sheafmesh.config.schema import FLEET_FORMAT_VERSION
from sheafmesh.migrations.fleets import Scalings, read_stored_scalings, upgrade_fleet
from sheafmesh.runtime.fleet.enrollment import FLEET_FILENAME, NODE_FILENAME
from sheafmesh.storage.files import lock_directory, replace_file, sync_path


def upgrade_directory(directory: Path, scalings: Scalings, is_dry_run: bool = False) -> list[Path]:
    """Convert the files of an earlier format, and return their paths. `scalings` are by sensor."""
    if (descriptor := lock_directory(directory)) is None:
        raise InputError(f"{directory} is in use by another command")
    try:
        contents = _convert_files(directory, scalings)
        for path, content in contents.items() if not is_dry_run else ():
            replace_file(path, content.encode())
            sync_path(path.parent)
        return list(contents)
    finally:
        os.close(descriptor)


def _convert_files(directory: Path, scalings: Scalings) -> dict[Path, str]:
    directories = [*sorted(directory.glob("nodes/*")), directory]
    paths = [item / name for item in directories for name in (NODE_FILENAME, FLEET_FILENAME) if (item / name).exists()]
    if not paths:
        raise InputError(f"{directory} has no {FLEET_FILENAME}")
    contents, sensors, stored_scalings = {}, set[str](), _read_nodes_scalings(paths)
    for path in (*list_earlier_fleet_paths(*directories), *paths):
        table = read_toml(path)
        if isinstance(fleet_table := table.get("fleet") if path.name == NODE_FILENAME else table, dict):
            if _convert_table(fleet_table, path, {**stored_scalings, **scalings}):
                contents[path] = format_toml(table)
            sensors.update(fleet_table["encoders"])
    for sensor in scalings.keys() - sensors:
        raise InputError(f"sensor {sensor!r} is not one of the fleet's: {', '.join(sorted(sensors))}")
    return contents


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


def _convert_table(table: dict[str, Any], path: Path, scalings: Scalings) -> bool:
    """Convert `table` in place, and return whether that has changed it."""
    old_fleet = convert_deployed_fleet(table, path)
    with prefix_input_errors(path):
        if (fleet := upgrade_fleet(old_fleet, scalings)) == old_fleet:
            return False
    for sensor, encoder in fleet.encoders.items():
        relative_path = table["encoders"][sensor].get("pretrained_weights")
        table["encoders"][sensor] = msgspec.to_builtins(encoder) | {"pretrained_weights": relative_path}
    table["format_version"] = FLEET_FORMAT_VERSION
    table.pop("strict_input", None)
    return True
