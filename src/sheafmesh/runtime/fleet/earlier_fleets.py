"""Keeps replaced fleet definitions in the node directories, for nodes that start with an empty disk in a rollout."""

from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from sheafmesh.config import FleetDefinition
from sheafmesh.config.loading import EARLIER_FLEET_FILENAME, list_earlier_fleet_paths, load_fleet_definition
from sheafmesh.runtime.fleet.changes import find_replaced_sensors
from sheafmesh.storage.files import replace_file

_FILENAME_FORMAT = EARLIER_FLEET_FILENAME.format("%Y%m%dT%H%M%S.%f")


def create_earlier_filename(*directories: Path) -> str:
    """Return the name for a definition that is replaced now. It follows those in `directories` under any wall clock."""
    times = [datetime.now(UTC)]
    for path in list_earlier_fleet_paths(*directories):
        with suppress(ValueError):  # An operator has named the file.
            times.append(datetime.strptime(path.name, _FILENAME_FORMAT).replace(tzinfo=UTC) + datetime.resolution)
    return max(times).strftime(_FILENAME_FORMAT)


def keep_earlier_fleets(fleet_paths: Sequence[Path], fleet: FleetDefinition) -> None:
    """Copy each of the nodes' `fleet_paths` in which `fleet` replaces an encoder. New nodes get another's copies."""
    filename = create_earlier_filename(*(path.parent for path in fleet_paths))
    existing_paths, is_replaced = [path for path in fleet_paths if path.exists()], {}
    for path in existing_paths:
        if (content := path.read_bytes()) not in is_replaced:
            is_replaced[content] = bool(find_replaced_sensors(load_fleet_definition(path), fleet))
        earlier_paths = list_earlier_fleet_paths(path.parent)
        if is_replaced[content] and content not in map(Path.read_bytes, earlier_paths[-1:]):
            replace_file(path.with_name(filename), content)
    source_paths = _list_earlier_files(existing_paths[0].parent) if existing_paths else []
    for path in set(fleet_paths) - set(existing_paths):
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        for source_path in source_paths:
            replace_file(path.with_name(source_path.name), source_path.read_bytes())


def _list_earlier_files(node_directory: Path) -> list[Path]:
    """Return a node's earlier definitions, and those of their weights files that it still has."""
    paths = list_earlier_fleet_paths(node_directory)
    encoders = [encoder for path in paths for encoder in load_fleet_definition(path).encoders.values()]
    weights_paths = {Path(encoder.pretrained_weights) for encoder in encoders if encoder.pretrained_weights}
    return [*(path for path in weights_paths if path.exists()), *paths]
