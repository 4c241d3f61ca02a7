"""The inventory cells with which a fleet directory's nodes were enrolled. Reading them does not import PyTorch."""

from pathlib import Path

import msgspec

from sheafmesh.config import convert_table, read_toml

CELLS_FILENAME = "enrolled-cells.toml"


class EnrolledCells(msgspec.Struct, kw_only=True):
    """A node's inventory cells. They distinguish the inventory's values in `node.toml` from the operator's."""

    address: str
    beam_count: int | None = None
    uplink_kbps: float | None = None
    http_address: str | None = None
    group: str | None = None
    latitude: float | None = None
    longitude: float | None = None
    area: str | None = None
    public_key: str | None = None  # For a registry that is restored from before its issue.
    earlier_http_addresses: list[str] | None = None  # Replaced defaults, at which the node may still listen.


def read_enrolled_cells(directory: Path) -> dict[str, EnrolledCells]:
    """Return the cells with which each node was last enrolled."""
    path = directory / CELLS_FILENAME
    return convert_table(read_toml(path), dict[str, EnrolledCells], path) if path.exists() else {}
