"""The sites that the dashboard's map shows."""

from pathlib import Path

import msgspec

from sheafmesh.config import InputError, load_fleet_definition
from sheafmesh.control.summary import MAX_SET_NAME_LENGTH
from sheafmesh.mesh.wire import compute_sender_tag
from sheafmesh.runtime.fleet.enrolled_cells import read_enrolled_cells
from sheafmesh.runtime.fleet.enrollment import FLEET_FILENAME, read_registry
from sheafmesh.runtime.monitoring.polling import CLUSTER_FILENAME


class _ClusterNode(msgspec.Struct):
    id: str
    group: str | None = None
    area: str | None = None


class Site(msgspec.Struct, array_like=True):
    """`tag` is the key of the node's state in a summary, and `group` and `area` are the keys of its sets."""

    id: str
    tag: str
    group: str
    area: str
    latitude: float | None
    longitude: float | None


class SiteList(msgspec.Struct):
    name: str
    sites: list[Site]


def read_sites(directory: Path) -> SiteList:
    """Return the enrolled nodes of a fleet directory, or those of a running `cluster`. Raise `InputError` if none."""
    if (path := directory / CLUSTER_FILENAME).exists():
        try:
            nodes = msgspec.json.decode(path.read_bytes(), type=list[_ClusterNode])
        except msgspec.DecodeError as error:
            raise InputError(f"{path}: {error}") from error
        sites = [_create_site(node.id, node.group, node.area, None, None) for node in nodes]
        return SiteList(directory.resolve().name, sites)
    name = load_fleet_definition(directory / FLEET_FILENAME).name
    retired_ids = read_registry(directory).list_retired_ids()
    sites = [
        _create_site(node_id, cells.group, cells.area, cells.latitude, cells.longitude)
        for node_id, cells in read_enrolled_cells(directory).items()
        if node_id not in retired_ids
    ]
    if not sites:
        raise InputError(f"{directory} has no enrolled nodes; run `sheafmesh enroll` first")
    return SiteList(name, sites)


def _create_site(
    node_id: str, group: str | None, area: str | None, latitude: float | None, longitude: float | None
) -> Site:
    group, area = ((name or "")[:MAX_SET_NAME_LENGTH] for name in (group, area))
    return Site(node_id, compute_sender_tag(node_id).hex(), group, area, latitude, longitude)
