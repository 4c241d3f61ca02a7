"""Corrects the default `http_address` of a node whose port `enroll` has changed.

The default follows the port in the node's file. A node that gets the port from a manifest keeps its listener, and only
the node shows which way the change has come. The default is a loopback address, so no other machine could use it.
"""

import logging
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from sheafmesh.config import InputError, NodeConfig, format_toml, load_node_config, read_toml
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.fleet import enrollment
from sheafmesh.runtime.node_location import connect_verified
from sheafmesh.storage.files import replace_file

_logger = logging.getLogger(__name__)


def restore_http_addresses(directory: Path) -> None:
    """Give each such node's file the address at which the node answers. One that is silent is asked again next time."""
    with enrollment.lock_fleet_directory(directory):
        cells = enrollment.read_enrolled_cells(directory)
        for node_id, item in cells.items():
            path = directory / "nodes" / node_id / enrollment.NODE_FILENAME
            if not item.earlier_http_addresses or item.http_address:
                continue
            with suppress(InputError):  # `publish` reports a file that is invalid, and needs none that is missing.
                config = load_node_config(path)
                if (address := _find_http_address(config, item.earlier_http_addresses)) is None:
                    continue
                if address != config.http_address:
                    replace_file(path, format_toml(read_toml(path) | {"http_address": address}).encode())
                    _logger.warning("%s gets the http_address %s, at which the node runs", path, address)
                item.earlier_http_addresses = None
                replace_file(directory / enrollment.CELLS_FILENAME, format_toml(cells).encode())


def _find_http_address(config: NodeConfig, earlier_addresses: list[str]) -> str | None:
    for address in (config.http_address, *earlier_addresses):
        with suppress(NodeRequestError):
            connect_verified(replace(config, http_address=address))
            return address
    return None
