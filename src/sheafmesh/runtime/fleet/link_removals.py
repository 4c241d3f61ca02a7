"""Finds the links that a manifest removes, and those on which the mesh then depends.

The fleet directory cannot show whether a link works, so the nodes keep a removed one until its replacements have.
"""

import hashlib
from collections import defaultdict
from collections.abc import Collection, Sequence
from itertools import pairwise

import msgspec
import networkx as nx
from msgspec.structs import replace

from sheafmesh.control.manifest import LinkRemoval
from sheafmesh.control.notices import NOTICE_KEY_BYTES
from sheafmesh.runtime.fleet.baselines import NodeTables

MAX_REMOVAL_COUNT = 8


def list_link_removals(
    earlier: Sequence[LinkRemoval], old: NodeTables, new: NodeTables, version: int
) -> list[LinkRemoval]:
    """Return the link removals of the manifest `version`, which changes the nodes' tables from `old` to `new`.

    A link of an `earlier` removal whose required links have changed counts as removed again. One whose ends no peers
    connect is left out: it belongs to a retired node, to one with candidates, or to an intended split.
    """
    graph = nx.Graph()
    graph.add_nodes_from(new)
    graph.add_edges_from((i, peer["id"]) for i in new for peer in new[i].get("peers", ()) if peer["id"] in new)
    kept, addresses = [], defaultdict[str, dict[str, str]](dict)
    for removal in earlier:
        links = [(node_id, peer_id) for node_id, peers in removal.peers.items() for peer_id in peers]
        is_restored = any(graph.has_edge(*link) for link in links)
        if not is_restored and all(graph.has_edge(*link) for link in removal.required_links):
            kept.append(removal)
            continue
        for node_id, peers in removal.peers.items():
            addresses[node_id] |= peers
    for node_id, table in old.items():
        addresses[node_id] |= {peer["id"]: peer["address"] for peer in table.get("peers", ())}
    components = {i: index for index, component in enumerate(nx.connected_components(graph)) for i in component}
    removed, required_links = defaultdict[str, dict[str, str]](dict), set[tuple[str, str]]()
    for node_id, peers in sorted(addresses.items()):
        for peer_id, address in peers.items():
            is_connected = node_id in components and components[node_id] == components.get(peer_id)
            if is_connected and not graph.has_edge(node_id, peer_id):
                removed[node_id][peer_id] = address
                path = nx.shortest_path(graph, *sorted((node_id, peer_id)))
                required_links.update((min(link), max(link)) for link in pairwise(path))
    if removed:
        content = dict(removed), tuple(sorted(required_links))
        # The nodes record by key that a link has been up, so a repeated removal needs a new one.
        key = hashlib.blake2b(msgspec.msgpack.encode((version, content)), digest_size=NOTICE_KEY_BYTES).digest()
        kept.append(LinkRemoval(key, *content))
    moved_addresses = _index_moved_addresses(old, new)
    return [_replace_addresses(removal, moved_addresses) for removal in kept]


def limit_link_removals(removals: Sequence[LinkRemoval], pending_keys: Collection[bytes]) -> tuple[LinkRemoval, ...]:
    """Return the last `MAX_REMOVAL_COUNT` removals, and those of `pending_keys`."""
    pending = (item for item in removals[:-MAX_REMOVAL_COUNT] if item.key in pending_keys)
    return *pending, *removals[-MAX_REMOVAL_COUNT:]


def _index_moved_addresses(old: NodeTables, new: NodeTables) -> dict[str, str]:
    """Return the address in `new` of each peer whose `listen_address` changes, which ends its earlier address."""
    moved_ids = {i for i in old.keys() & new.keys() if old[i].get("listen_address") != new[i].get("listen_address")}
    peers = (peer for table in new.values() for peer in table.get("peers", ()))
    return {peer["id"]: peer["address"] for peer in peers if peer["id"] in moved_ids}


def _replace_addresses(removal: LinkRemoval, addresses: dict[str, str]) -> LinkRemoval:
    peers = {
        node_id: {peer_id: addresses.get(peer_id, address) for peer_id, address in items.items()}
        for node_id, items in removal.peers.items()
    }
    return replace(removal, peers=peers)
