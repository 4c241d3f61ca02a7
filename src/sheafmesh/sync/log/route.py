"""Where a node sends its sums: to the closest neighbour that has announced the entry, or around a failed link.

A *path* is the 2-byte tags of a node and of its next few hops toward the sequencer, and a *link* is two such tags.
Announcements carry their sender's path, and offers and queries the links that have failed, so a node knows which
neighbours' routes avoid them.

- A node without such a neighbour sends a `RouteQuery`. Nodes whose routes it breaks pass it on, up to a hop limit that
  grows with each query, and the first `Route` returns along the way that the query took.
- The flood of an entry that names a successor leads to the old sequencer. So the successor floods `Route` messages,
  a *route wave*, and only those give routes.
"""

import zlib
from collections.abc import Collection
from math import inf

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.messages import Announcement, Route, RouteQuery
from sheafmesh.sync.log.parameters import FLOOD, ROUTES
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.store import put_item

_TAG_BYTES = 2


def extend_path(node_id: str, head: Entry, path: bytes = b"") -> bytes:
    """Return the path of a node whose next hop has `path`. Tags depend on `head`, so a collision lasts one step."""
    tag = (zlib.crc32(node_id.encode()) * (int.from_bytes(head.hash) | 1)) % 2**64 >> 64 - 8 * _TAG_BYTES
    return (tag.to_bytes(_TAG_BYTES) + path)[: _TAG_BYTES * ROUTES.path_node_count]


class Router:
    """One node's route for the sums of one head. `next_hop` is None where they end, and while no route is known.

    `path_delay` is that of the flood, or of the successor's wave.
    """

    def __init__(
        self, modality: int, position: FloodPosition, channel: Channel, avoided_peers: Collection[str] = ()
    ) -> None:
        self.path_delay = position.path_delay
        self.wave_time = inf
        """When to call `forward_wave`."""
        self._modality = modality
        self._position = position
        self._channel = channel
        self._avoided_peers = avoided_peers
        self._tag = position.path[:_TAG_BYTES]
        self._path, self._route_delay = position.path, position.path_delay
        self._is_handover = position.head.fields.successor is not None
        self._is_root = not (position.upstream or self._is_handover)
        self._has_wave = self._is_verified = False
        self._parent_id = next(iter(position.upstream), None) if not self._is_handover else None
        self.next_hop = None if self._parent_id in avoided_peers else self._parent_id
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
        """Replace a lost route by the best usable one, answer the open queries, and return whether there is one."""
        if not self._is_root and (self.next_hop is None or self._has_failed_recently(self.next_hop, time)):
            orders = {
                peer_id: (self._has_failed_recently(peer_id, time), route.path_delay)
                for peer_id, route in self._peer_routes.items()
                if self._tag not in route.path and not self._has_failed(self._tag + route.path)
            }
            if orders:
                self._take_route(min(orders, key=orders.__getitem__))
            elif self.next_hop is None:
                return False
        for peer_id in self._asking_peers:
            if peer_id != self.next_hop:
                self._send_route(peer_id, time, is_reply=True)
        self._asking_peers = []
        return True

    def search_route(self, max_hop_limit: int, time: float) -> tuple[str | None, float]:
        """Send the next query, or else name an upstream neighbour to try again. Also return how long to wait.

        A negative `max_hop_limit` stands for a sum that is worth no query.
        """
        wave_end_time = self._position.arrival_time + ROUTES.wave_wait_rounds
        if self._is_handover and not self._has_wave and time < wave_end_time:
            return None, wave_end_time - time
        if max_hop_limit < 0 or self._hop_limit >= max_hop_limit:
            self._search_count = max(self._search_count, len(ROUTES.hop_limits))
        self._search_count += 1
        if self.is_exhausted:
            # An outage may end, and one hop upstream is progress even if the sum then waits for the next entry.
            retry_index = self._search_count - len(ROUTES.hop_limits) - 1
            upstream = [self._parent_id] if self._is_handover else list(self._position.upstream)
            timeout = self._channel.compute_timeout(ROUTES.retry_backoff_steps + retry_index)
            return upstream[retry_index % len(upstream)], min(timeout, ROUTES.max_retry_rounds)
        self._send_query(min(ROUTES.hop_limits[self._search_count - 1], max_hop_limit), time)
        return None, self._channel.compute_timeout() * (1 + ROUTES.query_hop_timeouts * self._hop_limit)

    def record_failure(self, peer_id: str, time: float) -> None:
        """Note that a neighbour is silent, or has released a sum."""
        put_item(self._channel.failure_times, peer_id, time, FLOOD.max_neighbor_count)
        self._add_failed_links([self._get_link(peer_id)])

    def record_route(self, peer_id: str, route: Announcement | Route) -> None:
        """Take a neighbour's route for this head."""
        if peer_id not in self._avoided_peers and (isinstance(route, Route) or not self._is_handover):
            put_item(self._peer_routes, peer_id, route, FLOOD.max_neighbor_count)
            if route.path_delay < self.path_delay and not (self._is_verified or self._failed_links):
                self._shorten_route()

    def confirm_peer(self, peer_id: str) -> None:
        """Note that a neighbour has answered, so that its link works in both directions."""
        self._channel.failure_times.pop(peer_id, None)
        self._is_verified = True
        if self._failed_links:
            link = self._get_link(peer_id)
            self._failed_links = [other for other in self._failed_links if other != link]

    def exclude_peer(self, peer_id: str, failed_links: Collection[bytes]) -> None:
        """Note that a neighbour has no route but through this node, because of `failed_links`."""
        self._peer_routes.pop(peer_id, None)
        self._add_failed_links(failed_links)
        if peer_id == self.next_hop:
            self._add_failed_links([self._get_link(peer_id)])

    def receive_query(self, peer_id: str, query: RouteQuery, time: float) -> None:
        """Answer with this node's route, now or once it has found one."""
        self.exclude_peer(peer_id, query.failed_links)
        if peer_id not in self._asking_peers:
            self._asking_peers.append(peer_id)
        hop_limit = min(query.hop_limit, max(ROUTES.hop_limits)) - 1
        if not self.find_route(time) and hop_limit > self._hop_limit:
            self._send_query(hop_limit, time)

    def receive_route(self, peer_id: str, route: Route, time: float) -> float:
        """Take an answer to a query, or a wave. Return when this node should choose its next hop again."""
        if not route.is_reply:
            return self._receive_wave(peer_id, route, time)
        self.record_route(peer_id, route)
        self.confirm_peer(peer_id)
        if self._search_count:
            return time + ROUTES.answer_timeouts * self._channel.compute_timeout()
        self.find_route(time)
        return inf

    def start_wave(self, time: float) -> None:
        """Make this node the end of all routes and flood that, unless it has done so."""
        if not self._is_root:
            self._is_root, self.next_hop, self._path = True, None, self._tag
            self.path_delay = self._route_delay = 0
            self.forward_wave(time)

    def forward_wave(self, time: float) -> None:
        """Send this node's route to the neighbours that have not sent theirs."""
        self.wave_time = inf
        if self.find_route(time):
            for peer_id in self._channel.port.get_live_peers():
                if peer_id not in self._peer_routes:
                    self._send_route(peer_id, time, is_reply=False)

    def _receive_wave(self, peer_id: str, route: Route, time: float) -> float:
        """A slow node holds a wave longer, so the first to arrive has come over a fast path for sums."""
        is_usable = peer_id not in self._avoided_peers and self._get_link(peer_id) not in self._failed_links
        if self._is_root or not (is_usable and self._is_handover):
            return inf
        if not self._has_wave:
            self._has_wave, self.next_hop = True, None
            self.wave_time = time + ROUTES.wave_hold_fraction * self._channel.estimate_sum_rounds(self._position.head)
        self.record_route(peer_id, route)
        is_shorter = self._channel.add_hop_delay(route.path_delay, self._position.head) < self._route_delay
        if self._tag in route.path or (self.next_hop and not (is_shorter and self.wave_time < inf)):
            return inf
        self._take_route(peer_id)
        self._parent_id, self.path_delay = peer_id, self._route_delay
        return time

    def _shorten_route(self) -> None:
        """Prefer a closer announcer to the parent, which had the entry first but may be busy or have a slow uplink."""
        sources = {
            peer_id: route
            for peer_id, route in self._peer_routes.items()
            if isinstance(route, Announcement) and route.path_delay < self.path_delay
        }
        if self.next_hop is not None:
            peer_id = self._channel.choose_parent(self.next_hop, sources, self._position.head)
            if peer_id != self.next_hop:
                self._take_route(peer_id)

    def _take_route(self, peer_id: str) -> None:
        route, self.next_hop = self._peer_routes[peer_id], peer_id
        self._path = (self._tag + route.path)[: _TAG_BYTES * ROUTES.path_node_count]
        self._route_delay = self._channel.add_hop_delay(route.path_delay, self._position.head)
        self._hop_limit, self._search_count = -1, 0

    def _get_link(self, peer_id: str) -> bytes:
        return self._tag + extend_path(peer_id, self._position.head)

    def _has_failed(self, path: bytes) -> bool:
        return any(link in path for link in self._failed_links)

    def _has_failed_recently(self, peer_id: str, time: float) -> bool:
        """Return whether the link to a neighbour has just failed for any log."""
        return time < self._channel.failure_times.get(peer_id, -inf) + ROUTES.failure_memory_rounds

    def _add_failed_links(self, links: Collection[bytes]) -> None:
        if links:
            self._failed_links = [*dict.fromkeys([*self._failed_links, *links])][-ROUTES.max_failed_link_count :]
            if self._has_failed(self._path):
                self.next_hop = None

    def _send_route(self, peer_id: str, time: float, is_reply: bool) -> None:
        head_hash = self._position.head.hash
        route = Route(self._modality, head_hash, self._route_delay, self._path, is_reply)
        self._channel.send_message(peer_id, route, time)

    def _send_query(self, hop_limit: int, time: float) -> None:
        self._hop_limit = hop_limit
        query = RouteQuery(self._modality, self._position.head.hash, self.reported_links, hop_limit)
        for peer_id in self._channel.port.get_live_peers():
            if peer_id not in self._asking_peers:
                self._channel.send_message(peer_id, query, time)
