"""Links that no peer list names: a node finds them among its `candidates`, which accept it as a *guest*.

Such a link is on *standby*, and carries no frames, until it gets one of a bounded number of slots.

    node with candidates                           candidate
    link request (certificate and id)        ->    verifies the certificate; the guest is on standby
    takes a slot                             <-    probe and offer, if a slot is free
    response                                 ->    takes a slot

The offer names the boot id of the request, so no replay takes a slot at either end. A link that is down for
`LINK_TIMEOUT_ROUNDS` returns to standby.

A node searches until `max_candidate_links` of its links are *outgoing*. A link that a candidate requested is not, so
nodes that list each other keep slots for the others. If both ends requested it, it is outgoing for the smaller id.
While its root (`mesh.roots`) is not 0, it searches even without a free slot, and a candidate with a lower root replaces
one of its links.
"""

import logging
from collections import Counter, deque
from math import inf

from sheafmesh.config import NodeConfig
from sheafmesh.config.schema import DEFAULT_GUEST_LINK_COUNT
from sheafmesh.mesh.links import Link, LinkRole, LinkTable
from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS, PATHS
from sheafmesh.mesh.roots import RootTable
from sheafmesh.mesh.wire import BARE_INTRODUCTION_BYTES, get_network_header_bytes

_logger = logging.getLogger(__name__)

# The shares of the budget for link requests, with and without a link that is up (journal/roaming.md).
_LINKED_BUDGET_FRACTION = 0.045
_ISOLATED_BUDGET_FRACTION = 0.25
# Hellos are less than a round apart after a boot and after a step of the clock; requests must not be.
_MIN_REQUEST_INTERVAL_ROUNDS = 0.75
# A guest beyond `max_guest_links` then asks again, unless the node's manifest has shown it that they are not peers.
_RELINKING_LIFETIME_ROUNDS = 12.0


class Discovery:
    """Assigns the slots. `max_link_count` bounds the links of all roles together.

    `search_end_seconds` is when a first pass over the candidates that took several rounds ended, and inf during it.
    While `needs_all_answers` is set, a node without a free slot still asks the candidates that have never answered.
    `relinked_ids` may not list this node yet, so a silent peer among them gets link requests too.
    """

    def __init__(self, config: NodeConfig, link_table: LinkTable, max_link_count: int) -> None:
        self._config = config
        self._table = link_table
        self._max_link_count = max_link_count
        self._max_guest_count = DEFAULT_GUEST_LINK_COUNT if config.max_guest_links is None else config.max_guest_links
        self._request_bytes = get_network_header_bytes(config.listen_address) + BARE_INTRODUCTION_BYTES + len(config.id)
        self._request_order = deque(candidate.id for candidate in config.candidates)
        self._next_request_seconds = self.search_end_seconds = -inf
        self._unrequested_ids = set(self._request_order)
        self._activation_seconds: dict[str, float] = {}
        self._lost_ids: deque[str] = deque(maxlen=config.max_candidate_links)
        self._outgoing_ids: set[str] = set()
        self._offer_seconds: dict[str, float] = {}
        self.needs_all_answers = False
        self.relinked_ids: set[str] = set()
        self.roots = RootTable(config, link_table)

    def record_offer(self, link: Link, now: float) -> None:
        """Note that a link request was answered."""
        if link.role is LinkRole.CANDIDATE:
            self._offer_seconds[link.peer.id] = now

    def is_outgoing(self, link: Link, is_request: bool, is_response: bool, now: float) -> bool:
        """Return whether a datagram on a link on standby answers this node's request, rather than its offer."""
        offer_rounds = (now - self._offer_seconds.get(link.peer.id, -inf)) / self._config.fleet.round_seconds
        if link.role is LinkRole.GUEST or is_request or (is_response and offer_rounds <= PATHS.response_timeout_rounds):
            return False
        return self._config.id < link.peer.id or offer_rounds >= PATHS.probe_interval_rounds

    def has_free_slot(self, role: LinkRole, is_outgoing: bool, is_relinking: bool = False) -> bool:
        """Return whether another such link may be activated. A relinking guest brings the manifest that lists it."""
        max_guest_count = max(self._max_guest_count, int(is_relinking))
        counts = Counter(link.role for link in self._table.links.values())
        slot_count = counts[LinkRole.PEER] + self._config.max_candidate_links + max_guest_count
        if counts.total() >= min(slot_count, self._max_link_count):
            return False
        if role is LinkRole.GUEST:
            return counts[role] < max_guest_count
        return not is_outgoing or len(self._outgoing_ids) < self._config.max_candidate_links

    def may_activate_link(self, link: Link, is_outgoing: bool, now: float) -> bool:
        """Return whether `link`, which is on standby, can get a free slot or that of another link."""
        has_replaceable_link = any(active.role is not LinkRole.PEER for active in self._table.links.values())
        is_replacing = is_outgoing and has_replaceable_link and self.roots.has_lower_root(link.peer.id, now)
        return is_replacing or self.has_free_slot(link.role, is_outgoing, self._is_relinking(link))

    def list_missing_ids(self) -> list[str]:
        """Return the candidates without a link or, once the node has stopped searching, those that never answered."""
        is_searching = self.has_free_slot(LinkRole.CANDIDATE, is_outgoing=True)
        found_ids = set(self._table.links if is_searching else self._table.list_introduced_ids())
        return [peer_id for peer_id in self._request_order if peer_id not in found_ids]

    def activate_link(self, link: Link, is_outgoing: bool, now: float) -> None:
        """Give a slot to a link on standby: a free one, or that of the newest link, an outgoing one if possible."""
        if not self.has_free_slot(link.role, is_outgoing, self._is_relinking(link)):
            active_ids = [i for i, active in self._table.links.items() if active.role is not LinkRole.PEER]
            self._deactivate_link(self._table.links[sorted(active_ids, key=self._outgoing_ids.__contains__)[-1]])
        if is_outgoing:
            self._outgoing_ids.add(link.peer.id)
        self._table.activate_link(link)
        self._activation_seconds[link.peer.id] = now
        _logger.info("node %s: linked to %s %s at %s", self._config.id, link.role, link.peer.id, link.path.address)

    def release_links(self, now: float) -> None:
        """Free the slots of the links that are down or have expired, or that a longer peer list has displaced."""
        timeout_seconds = LINK_TIMEOUT_ROUNDS * self._config.fleet.round_seconds
        lifetime_seconds = _RELINKING_LIFETIME_ROUNDS * self._config.fleet.round_seconds
        for peer_id, activation_seconds in list(self._activation_seconds.items()):
            link = self._table.links.get(peer_id)
            if link is None or link.role is LinkRole.PEER:
                del self._activation_seconds[peer_id]
                continue
            is_silent = not self._table.is_up(link, now) and now - activation_seconds > timeout_seconds
            is_surplus = link.role is LinkRole.GUEST and not self._max_guest_count
            is_expired = is_surplus and now - activation_seconds > lifetime_seconds
            if is_silent or is_expired or len(self._table.links) > self._max_link_count:
                self._deactivate_link(link)
                if link.role is LinkRole.CANDIDATE and peer_id not in self._lost_ids:
                    self._lost_ids.appendleft(peer_id)
        self._outgoing_ids &= self._activation_seconds.keys()

    def select_silent_peers(self, now: float, start_seconds: float) -> list[tuple[str, str]]:
        """Return the ids and addresses of the relinked peers that have timed out. Sending began at `start_seconds`."""
        timeout_seconds = LINK_TIMEOUT_ROUNDS * self._config.fleet.round_seconds
        return [
            (peer_id, link.path.address)
            for peer_id, link in self._table.links.items()
            if link.role is LinkRole.PEER and peer_id in self.relinked_ids
            if now - max(link.heard_at, start_seconds) >= timeout_seconds
        ]

    def select_candidates(self, now: float) -> list[tuple[str, str]]:
        """Return the ids and addresses that get a link request now. Successive rounds cycle through the list.

        The links that were lost last are asked in every round: their hosts may have restarted, and wait only briefly.
        """
        if not self._request_order or now < self._next_request_seconds:
            return []
        missing_ids = [peer_id for peer_id in self._request_order if peer_id not in self._table.links]
        if not self.has_free_slot(LinkRole.CANDIDATE, is_outgoing=True):
            self._unrequested_ids.clear()
            self.search_end_seconds = min(self.search_end_seconds, now)
            if self.roots.compute_root(now).number == 0:
                if not self.needs_all_answers:
                    return []
                missing_ids = self.list_missing_ids()
        self._next_request_seconds = now + _MIN_REQUEST_INTERVAL_ROUNDS * self._config.fleet.round_seconds
        is_linked = any(self._table.is_up(link, now) for link in self._table.links.values())
        budget_fraction = _LINKED_BUDGET_FRACTION if is_linked else _ISOLATED_BUDGET_FRACTION
        request_count = max(1, int(budget_fraction * self._config.fleet.budget_bytes) // self._request_bytes)
        requests: list[tuple[str, str]] = []
        lost_ids = [peer_id for peer_id in self._lost_ids if peer_id in missing_ids][: (request_count - 1) // 2]
        unrequested_ids = [peer_id for peer_id in missing_ids if peer_id in self._unrequested_ids]
        missing_ids = list(dict.fromkeys(lost_ids + (unrequested_ids or missing_ids)))
        for link in filter(None, map(self._table.get_link, missing_ids)):
            # A candidate that has moved may have stayed there, or returned.
            addresses = dict.fromkeys((link.peer.address, link.path.address))
            if requests and len(requests) + len(addresses) > request_count:
                break
            requests += [(link.peer.id, address) for address in addresses]
        selected_ids = [peer_id for peer_id, _ in requests]
        if selected_ids and selected_ids[-1] not in lost_ids:
            self._request_order.rotate(-1 - self._request_order.index(selected_ids[-1]))
        self._unrequested_ids.difference_update(selected_ids, self._table.links)
        self.search_end_seconds = inf if self._unrequested_ids else min(self.search_end_seconds, now)
        return requests

    def _is_relinking(self, link: Link) -> bool:
        """A configured peer is a guest only after the operator has removed it with `set_peers`."""
        return link.is_relinking and all(peer.id != link.peer.id for peer in self._config.peers)

    def _deactivate_link(self, link: Link) -> None:
        link.is_relinking = False
        self._activation_seconds.pop(link.peer.id, None)
        self._outgoing_ids.discard(link.peer.id)
        self._table.deactivate_link(link)
        _logger.info("node %s: unlinked %s %s", self._config.id, link.role, link.peer.id)
