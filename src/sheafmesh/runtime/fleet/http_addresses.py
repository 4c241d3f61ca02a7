"""Corrects the default `http_address` of a node whose port `enroll` has changed.

The default follows the port in the node's file. A node that gets the port from a manifest keeps its listener, and only
the node shows which way the change has come. The default is a loopback address, so no other machine could use it.
"""

import logging
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from sheafmesh.config import InputError, NodeConfig, format_toml, load_node_config, read_toml
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.runtime.fleet import enrollment
from sheafmesh.runtime.fleet.enrolled_cells import CELLS_FILENAME, read_enrolled_cells
from sheafmesh.storage.files import replace_file

_logger = logging.getLogger(__name__)


def restore_http_addresses(directory: Path) -> None:
    """Give each such node's file the address at which the node answers. One that is silent is asked again next time."""
    with enrollment.lock_fleet_directory(directory):
        cells, found_ids = read_enrolled_cells(directory), []
        ids_by_address: dict[str, str | None] = {}  # The nodes of many machines have one default.
        for node_id, item in cells.items():
            path = directory / "nodes" / node_id / enrollment.NODE_FILENAME
            addresses = [
                key for key in item.earlier_http_addresses or () if ids_by_address.get(key, node_id) == node_id
            ]
            if not addresses or item.http_address:
                continue
            with suppress(InputError):  # `publish` reports a file that is invalid, and needs none that is missing.
                config = load_node_config(path)
                for address in addresses:
                    answering_id = _request_node_id(replace(config, http_address=address))
                    if answering_id or config.tls is None:  # Only its own certificate lets a node answer.
                        ids_by_address[address] = answering_id
                    if answering_id == node_id:
                        replace_file(path, format_toml(read_toml(path) | {"http_address": address}).encode())
                        _logger.warning("%s gets the http_address %s, at which the node runs", path, address)
                        found_ids.append(node_id)
        if found_ids:
            cells |= {node_id: replace(cells[node_id], earlier_http_addresses=None) for node_id in found_ids}
            replace_file(directory / CELLS_FILENAME, format_toml(cells).encode())


def _request_node_id(config: NodeConfig) -> str | None:
    try:
        return str(create_client(config).get_status().get("id"))
    except NodeRequestError:
        return None
