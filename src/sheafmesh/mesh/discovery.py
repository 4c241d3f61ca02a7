"""Links that no peer list names: a node finds them among its `candidates`, which accept it as a *guest*.

Such a link is on *standby*, and carries no frames, until it gets one of a bounded number of slots.

    node with candidates                           candidate
    link request (certificate and id)        ->    verifies the certificate; the guest is on standby
    takes a slot                             <-    probe, if a slot is free
    response                                 ->    takes a slot

A replayed request thus takes no slot. A link that is down for `LINK_TIMEOUT_ROUNDS` returns to standby.
"""

import logging
from collections import deque
from math import inf

from sheafmesh.config import NodeConfig
from sheafmesh.config.schema import DEFAULT_GUEST_LINK_COUNT
from sheafmesh.mesh.links import LINK_TIMEOUT_ROUNDS, Link, LinkRole, LinkTable

_logger = logging.getLogger(__name__)

# A link request takes at most 200 bytes. One is sent per round for this much budget, with and without a link that is
# up, which is 4% and 25% of the budget (journal/roaming.md).
_LINKED_BUDGET_BYTES_PER_REQUEST = 5000
_ISOLATED_BUDGET_BYTES_PER_REQUEST = 800
# Hellos are less than a round apart after a boot and after a step of the clock; requests must not be.
_MIN_REQUEST_INTERVAL_ROUNDS = 0.75


class Discovery:
    """Assigns the slots. `max_link_count` bounds the links of all roles together.

    `search_end_seconds` is when a first pass over the candidates that took several rounds ended, and inf during it.
    """

    def __init__(self, config: NodeConfig, link_table: LinkTable, max_link_count: int) -> None:
        self._config = config
        self._table = link_table
        self._max_link_count = max_link_count
        guest_count = DEFAULT_GUEST_LINK_COUNT if config.max_guest_links is None else config.max_guest_links
        self._slot_counts = {LinkRole.CANDIDATE: config.max_candidate_links, LinkRole.GUEST: guest_count}
        self._request_order = deque(candidate.id for candidate in config.candidates)
        self._next_request_seconds = self.search_end_seconds = -inf
        self._unrequested_ids = set(self._request_order)
        self._activation_seconds: dict[str, float] = {}

    def has_free_slot(self, role: LinkRole) -> bool:
        """Return whether another link with `role` may be activated."""
        links = self._table.links.values()
        return len(links) < self._max_link_count and sum(link.role is role for link in links) < self._slot_counts[role]

    def activate_link(self, link: Link, now: float) -> None:
        """Give a free slot to a link on standby."""
        self._table.activate_link(link)
        self._activation_seconds[link.peer.id] = now
        _logger.info("node %s: linked to %s %s at %s", self._config.id, link.role, link.peer.id, link.path.address)

    def release_links(self, now: float) -> None:
        """Free the slots of the links that are down, or that a longer peer list has displaced."""
        timeout_seconds = LINK_TIMEOUT_ROUNDS * self._config.fleet.round_seconds
        for peer_id, activation_seconds in list(self._activation_seconds.items()):
            link = self._table.links.get(peer_id)
            if link is None or link.role is LinkRole.PEER:
                del self._activation_seconds[peer_id]
                continue
            is_silent = not self._table.is_up(link, now) and now - activation_seconds > timeout_seconds
            if is_silent or len(self._table.links) > self._max_link_count:
                del self._activation_seconds[peer_id]
                self._table.deactivate_link(link)
                _logger.info("node %s: unlinked %s %s", self._config.id, link.role, peer_id)

    def select_candidates(self, now: float) -> list[str]:
        """Return the ids that get a link request in this round. Successive rounds cycle through the list."""
        if not self._request_order or now < self._next_request_seconds:
            return []
        if not self.has_free_slot(LinkRole.CANDIDATE):
            self._unrequested_ids.clear()
            self.search_end_seconds = min(self.search_end_seconds, now)
            return []
        self._next_request_seconds = now + _MIN_REQUEST_INTERVAL_ROUNDS * self._config.fleet.round_seconds
        is_linked = any(self._table.is_up(link, now) for link in self._table.links.values())
        bytes_per_request = _LINKED_BUDGET_BYTES_PER_REQUEST if is_linked else _ISOLATED_BUDGET_BYTES_PER_REQUEST
        request_count = max(1, self._config.fleet.budget_bytes // bytes_per_request)
        selected_ids = [i for i in self._request_order if i not in self._table.links][:request_count]
        if selected_ids:
            self._request_order.rotate(-1 - self._request_order.index(selected_ids[-1]))
        self._unrequested_ids.difference_update(selected_ids, self._table.links)
        self.search_end_seconds = inf if self._unrequested_ids else min(self.search_end_seconds, now)
        return selected_ids
