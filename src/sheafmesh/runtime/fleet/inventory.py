"""The inventory CSV that `sheafmesh plan` and `sheafmesh enroll` read."""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any

import msgspec

from sheafmesh.config import FleetDefinition, InputError, Name, Peer, convert_table, is_loopback_host, parse_address
from sheafmesh.runtime.fleet.coordinates import parse_coordinate
from sheafmesh.runtime.samples.csv_tables import CsvTable, read_csv_table

DEFAULT_PORT = 7400
_WILDCARD_HOSTS = ("0.0.0.0", "::")  # Nodes with candidates need no address of their own.
REQUIRED_COLUMNS = ("id", "address", "sensors", "tasks", "neighbours")
OPTIONAL_COLUMNS = ("candidates", "beam_count", "uplink_kbps", "http_address", "group")
SITE_COLUMNS = ("latitude", "longitude", "area", "range_m")
_ALL_COLUMNS = (*REQUIRED_COLUMNS, *OPTIONAL_COLUMNS, *SITE_COLUMNS)
_UNIT_FACTORS = {"range_m": {"m": 1, "km": 1000}, "uplink_kbps": {"kbps": 1, "mbps": 1000}}
# By heading in lower case, without spaces and punctuation.
_COLUMNS_BY_HEADING = {
    **{column.replace("_", ""): column for column in _ALL_COLUMNS},
    "nodeid": "id",
    "neighbors": "neighbours",
    "peers": "neighbours",
    **dict.fromkeys(("lat", "latitudedeg", "latitudedegrees"), "latitude"),
    **dict.fromkeys(("lon", "lng", "long", "longitudedeg", "longitudedegrees"), "longitude"),
    **dict.fromkeys(("rangemeters", "rangemetres"), "range_m"),
}


class InventoryNode(msgspec.Struct, kw_only=True):
    """One row. `neighbours` also holds the nodes whose rows name this one; `candidates` does not."""

    line_number: int
    id: Name
    address: str
    sensors: list[str]
    tasks: list[str]
    neighbours: list[str]
    candidates: list[str] | None = None
    beam_count: Annotated[int, msgspec.Meta(gt=1)] | None = None
    uplink_kbps: Annotated[float, msgspec.Meta(gt=0)] | None = None
    http_address: str | None = None
    group: str | None = None
    latitude: float | None = None
    longitude: float | None = None
    area: str | None = None
    range_m: Annotated[float, msgspec.Meta(ge=0)] | None = None

    @property
    def is_ipv6(self) -> bool:
        return self.address.startswith("[")

    @property
    def may_be_ipv6(self) -> bool:
        """Whether `address` has an IPv6 address, or a host name that may resolve to one."""
        return self.is_ipv6 or not (self.is_loopback or re.fullmatch(r"[0-9.:]+", self.address))

    @property
    def is_loopback(self) -> bool:
        return is_loopback_host(parse_address(self.address)[0])


@dataclass(frozen=True)
class Inventory:
    """The nodes by id in the order of their rows, the file's table, and the column that each heading names, if any."""

    nodes: dict[str, InventoryNode]
    table: CsvTable
    columns: list[str | None]

    @property
    def ignored_columns(self) -> list[str]:
        """The headings of the columns that were not read."""
        pairs = zip(self.table.headings, self.columns, strict=True)
        return [heading for heading, column in pairs if heading and not column]

    @cached_property
    def candidate_ids(self) -> set[str]:
        """The nodes that some node has among its candidates."""
        return {node_id for node in self.nodes.values() for node_id in node.candidates or ()}

    def list_peers(self, node_id: str) -> list[Peer]:
        """Return a node's neighbours, sorted by id."""
        return [Peer(id=peer, address=self.nodes[peer].address) for peer in sorted(self.nodes[node_id].neighbours)]

    def list_candidates(self, node_id: str) -> list[Peer] | None:
        """Return a node's candidates in the row's order, or None if the inventory has no such column."""
        names = self.nodes[node_id].candidates
        return None if names is None else [Peer(id=name, address=self.nodes[name].address) for name in names]

    def get_listen_address(self, node_id: str) -> str:
        """Return a loopback address as it is, and otherwise a wildcard. That of IPv6 serves both families."""
        node = self.nodes[node_id]
        has_ipv6 = any(self.nodes[i].may_be_ipv6 for i in (node_id, *node.neighbours, *(node.candidates or ())))
        wildcard_address = f"{'[::]' if has_ipv6 else '0.0.0.0'}:{parse_address(node.address)[1]}"
        return node.address if node.is_loopback else wildcard_address

    def list_mixed_links(self) -> list[tuple[str, str]]:
        """Return the links from a node with an IPv6 address to one without."""
        ipv6_nodes = [node for node in self.nodes.values() if node.is_ipv6]
        return [(node.id, i) for node in ipv6_nodes for i in node.neighbours if not self.nodes[i].is_ipv6]


def read_inventory(
    path: Path, fleet: FleetDefinition | None, required_columns: Sequence[str] = REQUIRED_COLUMNS
) -> Inventory:
    """Parse an inventory, or raise an `InputError` that names the line, the column and the value.

    Without a `fleet`, all names of sensors and tasks are valid, and are converted to lower case.
    """
    try:
        table = read_csv_table(path, _is_header, ", ".join(required_columns))
        columns = [_find_column(heading) for heading in table.headings]
        for column in _ALL_COLUMNS:
            if not (column in required_columns) <= columns.count(column) <= 1:
                raise InputError(f"the header has {columns.count(column)} columns for {column!r}, expected 1")
        nodes = [_parse_row(line_number, columns, cells, fleet) for line_number, cells in table.rows]
        if not nodes:
            raise InputError("there are no nodes below the header")
        _link_nodes(nodes)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    return Inventory({node.id: node for node in nodes}, table, columns)


def _find_column(heading: str) -> str | None:
    return _COLUMNS_BY_HEADING.get(re.sub(r"[\W_]", "", heading.lower()))


def _is_header(cells: list[str]) -> bool:
    return {"id", "address"} <= set(map(_find_column, cells))


def _parse_row(
    line_number: int, columns: list[str | None], cells: list[str], fleet: FleetDefinition | None
) -> InventoryNode:
    source = f"line {line_number}"
    if any(cells[len(columns) :]):
        raise InputError(f"{source}: more cells than headings at {cells[len(columns) :]}; join a list's items with +")
    table: dict[str, Any] = dict.fromkeys(REQUIRED_COLUMNS, "")
    table |= {column: cell for column, cell in zip(columns, cells, strict=False) if column and cell}
    for column in ("id", "address", "sensors", "tasks"):
        if not table[column]:
            raise InputError(f"{source}: {column} is empty in the row {' '.join(cells).strip()!r:.80}")
    for column in ("beam_count", "uplink_kbps", "range_m"):
        if column in table:
            table[column] = _parse_quantity(f"{source}: {column}", table[column], _UNIT_FACTORS.get(column, {}))
    for column, other_column in (("latitude", "longitude"), ("longitude", "latitude")):
        if column in table and other_column not in table:
            raise InputError(f"{source}: {column} = {table[column]!r:.80} needs a {other_column}")
        if column in table:
            table[column] = parse_coordinate(source, column, table[column])
    if ":" not in table["address"]:
        table["address"] += f":{DEFAULT_PORT}"
    parse_address(table["address"], f"{source}: address")
    table["sensors"] = _match_names(
        f"{source}: sensors", _split_list(table["sensors"]), fleet.encoders if fleet else None
    )
    table["tasks"] = _match_names(f"{source}: tasks", _split_list(table["tasks"]), fleet.tasks if fleet else None)
    for column in {"neighbours"} | ({"candidates"} & set(columns)):
        table[column] = _split_list(table.get(column, ""))
    return convert_table({**table, "line_number": line_number}, InventoryNode, source, strict=False)


def _parse_quantity(source: str, cell: str, unit_factors: dict[str, int]) -> float:
    """Accept a number with one of the column's units, in any letter case, or without a unit."""
    match = re.fullmatch(r"(.*\d)\s*([A-Za-z]+)", cell)
    if match and match[2].lower() in unit_factors:
        return _parse_number(source, match[1]) * unit_factors[match[2].lower()]
    return _parse_number(source, cell)


def _parse_number(source: str, cell: str) -> float:
    """Accept a decimal point or comma, and spaces between thousands."""
    if re.fullmatch(r"\d{1,3}[.,]\d{3}", cell):
        raise InputError(f"{source} = {cell!r} is ambiguous; omit the thousands separator")
    if not re.fullmatch(r"(\d{1,3}(\s\d{3})+|\d*)([.,]\d+|(?<=\d))([eE][+-]?\d{1,2})?", cell.removeprefix("+")):
        raise InputError(f"{source} = {cell!r:.80}: expected a positive number")
    return float(re.sub(r"\s", "", cell).replace(",", "."))


def _split_list(cell: str) -> list[str]:
    return [item for item in re.split(r"[\s+,;|/]+", cell) if item not in ("", "-")]


def _match_names(source: str, names: list[str], known_names: Collection[str] | None) -> list[str]:
    """Return the `known_names` that `names` holds in any letter case, in their own order. None accepts every name."""
    if known_names is None:
        return sorted({convert_table(name, Name, source).lower() for name in names})
    for name in names:
        if name.lower() not in map(str.lower, known_names):
            raise InputError(f"{source}: {name!r:.80} is not one of {', '.join(known_names)}")
    return [known_name for known_name in known_names if known_name.lower() in map(str.lower, names)]


def _link_nodes(nodes: list[InventoryNode]) -> None:
    """Check that ids and addresses are unique, then make each link known to both of its ends."""
    for column in ("id", "address"):
        first_lines: dict[str, int] = {}
        for node in nodes:
            value = getattr(node, column)
            if column == "address" and node.candidates and parse_address(value)[0] in _WILDCARD_HOSTS:
                continue
            if (first_line := first_lines.setdefault(value.lower(), node.line_number)) != node.line_number:
                raise InputError(f"line {node.line_number}: {column} {value!r} is already on line {first_line}")
    nodes_by_id = {node.id.lower(): node for node in nodes}
    neighbours: dict[str, set[str]] = {node.id: set() for node in nodes}
    for node in nodes:
        if node.candidates:
            node.candidates = list(
                dict.fromkeys(_find_peer(node, "candidates", i, nodes_by_id) for i in node.candidates)
            )
        for name in node.neighbours:
            peer_id = _find_peer(node, "neighbours", name, nodes_by_id)
            neighbours[node.id].add(peer_id)
            neighbours[peer_id].add(node.id)
    for node in nodes:
        node.neighbours = sorted(neighbours[node.id])


def _find_peer(node: InventoryNode, column: str, name: str, nodes_by_id: dict[str, InventoryNode]) -> str:
    """Return the id that `name` spells, if `node` can be linked to it. `nodes_by_id` has its keys in lower case."""
    source, peer = f"line {node.line_number}: {column}: {name!r:.80}", nodes_by_id.get(name.lower())
    if peer is None or peer is node:
        raise InputError(f"{source} is not the id of another row")
    if node.is_ipv6 != peer.is_ipv6 and (node.is_loopback or peer.is_loopback):
        raise InputError(
            f"{source} at {peer.address} cannot be linked to {node.address}, because a node on a loopback address "
            "serves only that family; use IPv4 for both or IPv6 for both"
        )
    return peer.id
