"""Nodes without samples on a virtual network that has source addresses. One round takes one second."""

from collections import Counter

from msgspec.structs import replace

from sheafmesh.config import Peer
from sheafmesh.node.core import Node
from tests.mesh.support import AUTHORITY, create_identity
from tests.support import CONFIG

FLEET = replace(CONFIG.fleet, authority_key=AUTHORITY.public_key, epoch_unix_seconds=0, round_seconds=1.0)
STEP_SECONDS = 0.02


def list_peers(node_ids):
    return tuple(Peer(id=node_id, address=f"{node_id}:1") for node_id in node_ids)


class Network:
    """A datagram takes one step. `addresses` maps node ids to their present addresses, by default `ID:1`."""

    def __init__(self):
        self.nodes, self.addresses, self.now = {}, {}, 0.0
        self.blocked_pairs, self.relay_address = set(), None
        self.draw_delays = lambda: [0.0]  # One extra delay for each copy of a datagram that arrives.
        self.path_delays = {}  # Replaces `draw_delays` for a sender id and a destination address.
        self.clock_error_seconds = 0.0  # Of the wall clock of each node that is started.
        self.max_datagram_bytes = 1200  # Larger datagrams are dropped.
        self.history, self.sent_bytes = [], Counter()
        self._in_flight, self._boot_count = [], 0

    def start_node(self, node_id, peer_ids=(), address=None, identity=None, **fields):
        config = replace(CONFIG, **{"id": node_id, "fleet": FLEET, "peers": list_peers(peer_ids), **fields})
        self._boot_count += 1
        boot_id = self._boot_count.to_bytes(8, "little")
        unix_time = self.now + self.clock_error_seconds
        self.nodes[node_id] = Node(config, identity or create_identity(node_id), None, boot_id, self.now, unix_time)
        self.addresses[node_id] = address or f"{node_id}:1"

    def run_rounds(self, round_count):
        for _ in range(round(round_count / STEP_SECONDS)):
            self.now += STEP_SECONDS
            arrivals = [item[1:] for item in self._in_flight if item[0] <= self.now]
            self._in_flight = [item for item in self._in_flight if item[0] > self.now]
            ids_by_address = {self.addresses[node_id]: node_id for node_id in self.nodes}
            for sender, source, data, address in arrivals:
                receiver = ids_by_address.get(address) if len(data) <= self.max_datagram_bytes else None
                if receiver is not None and frozenset((sender, receiver)) not in self.blocked_pairs:
                    self.nodes[receiver].receive_datagram(data, self.now, self.relay_address or source)
            for node_id, node in self.nodes.items():
                node.handle_timer(self.now)
                for data, address in node.datagrams_to_send(self.now):
                    for delay in self.path_delays.get((node_id, address), self.draw_delays()):
                        self._in_flight.append((self.now + delay, node_id, self.addresses[node_id], data, address))
                    self.history.append((node_id, data, address))
                    self.sent_bytes[address] += len(data)

    def get_live_links(self, node_id):
        """Return the address of each link that is up, by peer id."""
        return {link.peer_id: link.address for link in self.nodes[node_id].get_status(self.now).links if link.is_up}

    def replay_history(self, sender, receiver, source_address):
        for data in [data for node_id, data, _ in self.history if node_id == sender]:
            self.nodes[receiver].receive_datagram(data, self.now, source_address)
