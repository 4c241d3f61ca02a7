"""Where a node sends its sums: to the neighbour that sent the entry, or around a link that has failed since.

A *path* is the 2-byte tags of a node and of its next few hops toward the sequencer, and a *link* is two such tags.
Announcements carry their sender's path, and offers and queries the links that have failed, so a node knows which
neighbours' routes avoid them. A node without such a neighbour sends a `RouteQuery`. Nodes whose routes it breaks pass
it on, up to a hop limit that grows with each query, and the first `Route` returns along the way that the query took.
"""

import zlib
from collections.abc import Collection
from math import inf

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.messages import Announcement, Route, RouteQuery
from sheafmesh.sync.log.parameters import ROUTES
from sheafmesh.sync.log.state import FloodPosition

_TAG_BYTES = 2


def extend_path(node_id: str, head: Entry, path: bytes = b"") -> bytes:
    """Return the path of a node whose next hop has `path`. Tags depend on `head`, so a collision lasts one round."""
    tag = (zlib.crc32(node_id.encode()) * (int.from_bytes(head.hash) | 1)) % 2**64 >> 64 - 8 * _TAG_BYTES
    return (tag.to_bytes(_TAG_BYTES) + path)[: _TAG_BYTES * ROUTES.path_node_count]


class Router:
    """One node's route for the sums of one head. `next_hop` is None at the sequencer, and while no route is known."""

    def __init__(
        self, modality: int, position: FloodPosition, channel: Channel, avoided_peers: Collection[str] = ()
    ) -> None:
        self.next_hop = next((peer_id for peer_id in position.upstream[:1] if peer_id not in avoided_peers), None)
        self._modality = modality
        self._position = position
        self._channel = channel
        self._avoided_peers = avoided_peers
        self._path, self._path_delay = position.path, position.path_delay
        self._peer_routes: dict[str, Announcement | Route] = {}
        self._failed_links: list[bytes] = []
        self._asking_peers: list[str] = []
        self._hop_limit = -1  # Of the last query since the route was lost.
        self._search_count = 0

    @property
    def is_exhausted(self) -> bool:
        """Whether all queries have failed."""
        return self._search_count > len(ROUTES.hop_limits)

    @property
    def reported_links(self) -> tuple[bytes, ...]:
        """The first and the last link that this node knows to have failed."""
        return (*self._failed_links[:1], *self._failed_links[1:][-1:])

    def find_route(self, time: float) -> bool:
        """Replace a lost route by the shortest usable one, answer the open queries, and return whether there is one."""
        position, own_tag = self._position, self._position.path[:_TAG_BYTES]
        if self.next_hop is None and position.upstream:
            delays = {
                peer_id: route.path_delay
                for peer_id, route in self._peer_routes.items()
                if own_tag not in route.path and not self._has_failed(own_tag + route.path)
            }
            if not delays:
                return False
            self.next_hop = min(delays, key=delays.__getitem__)
            self._path = (own_tag + self._peer_routes[self.next_hop].path)[: _TAG_BYTES * ROUTES.path_node_count]
            self._path_delay = self._channel.add_hop_delay(delays[self.next_hop], position.head)
            self._hop_limit, self._search_count = -1, 0
        for peer_id in self._asking_peers:
            if peer_id != self.next_hop:
                route = Route(self._modality, position.head.hash, self._path_delay, self._path)
                self._channel.send_message(peer_id, route, time)
        self._asking_peers = []
        return True

    def search_route(self, contributor_count: int, time: float) -> tuple[str | None, float]:
        """Send the next query, or else name an upstream neighbour to try again. Also return how long to wait."""
        mean_count = self._position.head.fields.mean_contributor_count
        if contributor_count <= min(ROUTES.max_unrouted_count, ROUTES.max_unrouted_fraction * mean_count):
            self._search_count = max(self._search_count, len(ROUTES.hop_limits))
        self._search_count += 1
        if self.is_exhausted:
            # An outage may end, and one hop upstream is progress even if the sum then waits for the next round.
            retry_index, upstream = self._search_count - len(ROUTES.hop_limits) - 1, self._position.upstream
            timeout = self._channel.compute_timeout(ROUTES.retry_backoff_steps + retry_index)
            return upstream[retry_index % len(upstream)], timeout
        hop_limit = max(ROUTES.hop_limits[self._search_count - 1], contributor_count >= ROUTES.wide_query_count)
        self._send_query(min(int(hop_limit), contributor_count), time)
        return None, self._channel.compute_timeout() * (1 + ROUTES.query_hop_timeouts * self._hop_limit)

    def record_failure(self) -> None:
        """Note that the next hop is silent, or has rejected a sum."""
        if self.next_hop is not None:
            self._add_failed_links([self._path[: 2 * _TAG_BYTES]])

    def record_route(self, peer_id: str, route: Announcement | Route) -> None:
        """Take a neighbour's route for this head."""
        if peer_id not in self._avoided_peers:
            self._peer_routes[peer_id] = route

    def confirm_peer(self, peer_id: str) -> None:
        """Note that a neighbour has answered, so that its link works in both directions."""
        if route := self._peer_routes.get(peer_id):
            link = self._position.path[:_TAG_BYTES] + route.path[:_TAG_BYTES]
            self._failed_links = [other for other in self._failed_links if other != link]

    def exclude_peer(self, peer_id: str, failed_links: Collection[bytes]) -> None:
        """Note that a neighbour has no route but through this node, because of `failed_links`."""
        self._peer_routes.pop(peer_id, None)
        self._add_failed_links(failed_links)
        if peer_id == self.next_hop:
            self.record_failure()

    def receive_query(self, peer_id: str, query: RouteQuery, time: float) -> None:
        """Answer with this node's route, now or once it has found one."""
        self.exclude_peer(peer_id, query.failed_links)
        if peer_id not in self._asking_peers:
            self._asking_peers.append(peer_id)
        hop_limit = min(query.hop_limit, max(ROUTES.hop_limits)) - 1
        if not self.find_route(time) and hop_limit > self._hop_limit:
            self._send_query(hop_limit, time)

    def receive_route(self, peer_id: str, route: Route, time: float) -> float:
        """Take an answer to a query, and return when to choose among the answers to this node's own query."""
        self.record_route(peer_id, route)
        self.confirm_peer(peer_id)
        if self._search_count:
            return time + ROUTES.answer_timeouts * self._channel.compute_timeout()
        self.find_route(time)
        return inf

    def _has_failed(self, path: bytes) -> bool:
        return any(link in path for link in self._failed_links)

    def _add_failed_links(self, links: Collection[bytes]) -> None:
        if links:
            self._failed_links = [*dict.fromkeys([*self._failed_links, *links])][-ROUTES.max_failed_link_count :]
            if self._has_failed(self._path):
                self.next_hop = None

    def _send_query(self, hop_limit: int, time: float) -> None:
        self._hop_limit = hop_limit
        query = RouteQuery(self._modality, self._position.head.hash, self.reported_links, hop_limit)
        for peer_id in self._channel.port.get_live_peers():
            if peer_id not in self._asking_peers:
                self._channel.send_message(peer_id, query, time)
