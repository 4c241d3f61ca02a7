"""The receiving side of a transfer: one open request to each source, for all that this node and its children lack.

    objects        source                                          moves when
    the new head   an announcer                                    it is silent for a timeout
    backlog        an upstream neighbour, or one that has it       it stalls (`backlog.py`)
    next entries   the neighbour that took the last sum            another takes a sum

A node asks for the next entry in advance, a *standing request*, and for several once an entry is late. They are then
pushed, which takes one direction of the link. Pushes to the trunk of the tree need no admission, so only its leaves
adapt to the budgets. A request is sent when its objects change, when its credit is nearly used, and as a *poll* while
something is overdue.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from math import inf

from sheafmesh.sync.log.backlog import BacklogFetcher
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import FRACTION_UNITS, Kind, ObjectKey
from sheafmesh.sync.log.flood import Flood
from sheafmesh.sync.log.messages import Announcement, Chunk, EntryQuery, Request, Span, create_spans
from sheafmesh.sync.log.parameters import CATCH_UP, FLOOD
from sheafmesh.sync.log.schedule import estimate_append_time
from sheafmesh.sync.log.state import LogState, Role
from sheafmesh.sync.log.store import ObjectStore


class Downloader:
    """One modality's requests. A holder sets the first two attributes. Set `timer` to -inf after a change."""

    def __init__(self, modality: int, state: LogState, channel: Channel, store: ObjectStore, flood: Flood) -> None:
        self.own_keys: list[ObjectKey] = []
        self.needs_snapshot = False
        self.timer = inf
        self._modality = modality
        self._state = state
        self._channel = channel
        self._store = store
        self._flood = flood
        self._position = state.position
        self._requested_keys: dict[str, set[ObjectKey]] = {}
        self._request_times: defaultdict[str, float] = defaultdict(lambda: -inf)
        self._due_peers: dict[str, bool] = {}  # Whether the request is a poll.
        self._peers_without_credit: set[str] = set()

        self._head_request: tuple[str, ObjectKey] | None = None
        self._head_time = -inf
        self._awaited_key: ObjectKey | None = None  # The first requested head of another term, until one of it arrives.
        self._attempt_counts: Counter[tuple[str, ObjectKey]] = Counter()
        self._first_request_times: dict[tuple[str, ObjectKey], float] = {}

        self._backlog = BacklogFetcher(modality, state.position, channel, store, flood)

        self._standing_request: tuple[str, Span] | None = None
        self._push_source: str | None = None
        self._is_trunk = False
        self._push_end_time = inf
        self._standing_end_time = -inf
        self._usual_delay = self._late_time = self._poll_time = inf

    @property
    def is_branch_overdue(self) -> bool:
        """Whether a greater branch has grown while the node was fetching its head over a link that is up."""
        if self._head_request is None or (awaited_key := self._awaited_key) is None:
            return False
        peer_id, (_, term_id, index) = self._head_request
        return term_id == awaited_key[1] and index > awaited_key[2] and peer_id in self._channel.port.get_live_peers()

    @property
    def _needs_entries(self) -> bool:
        """Whether this node keeps the entries itself: it is a holder, or a relay that prefetches for one."""
        return self._state.role is not Role.RELAY or bool(self.own_keys) or self.needs_snapshot

    @property
    def next_entry_time(self) -> float:
        """When the entry after the head arrives if it has its usual delay."""
        return self._late_time

    def start_position(self, time: float) -> None:
        """Begin to wait for the entry after a new head."""
        previous, position = self._position, self._state.position
        if position.head.is_in_term_of(previous.head):
            self._record_arrival(time)
        self._backlog.start_position(position, time)
        fields = position.head.fields
        self._position, self._head_request, self.timer = position, None, -inf
        if position.upstream and self._standing_request == (position.upstream[0], Span(position.head.key)):
            self._standing_request = None
        if self._awaited_key and self._awaited_key[1] == position.head.term_id:
            self._awaited_key = None
        self._push_source, self._push_end_time = None, inf
        self._attempt_counts.clear()
        self._first_request_times.clear()
        self._late_time = self._poll_time = inf
        if position.upstream:
            self._usual_delay = min(position.arrival_delay, self._usual_delay + FLOOD.max_delay_increase_rounds)
            self._late_time = estimate_append_time(fields) + self._usual_delay
            # Each further announcer makes it less likely that all announcements were lost.
            delay = (len(position.upstream) - 1) * FLOOD.poll_rounds
            self._poll_time = self._channel.compute_poll_time(max(time, self._late_time + delay))

    def subscribe_subtree(self, peer_id: str, holder_count: int) -> None:
        """Have the next entry pushed by the neighbour that has just taken the survey of `holder_count` holders."""
        next_key = (Kind.ENTRY, self._position.head.term_id, self._position.head.index + 1)
        is_requested = any(next_key in upload.pending for upload in self._flood.uploads.values())
        self._is_trunk, self.timer = is_requested or holder_count >= FLOOD.trunk_holder_count, -inf
        self._is_trunk = self._is_trunk or len(self._channel.port.get_live_peers()) == 1
        self._push_source = self._choose_push_source(peer_id) if holder_count or is_requested else None

    def poll_peers(self, peer_ids: Iterable[str]) -> None:
        """Ask neighbours to announce their heads again."""
        self._due_peers |= dict.fromkeys(peer_ids, True)
        self.timer = -inf

    def receive_announcement(self, peer_id: str, announcement: Announcement, time: float) -> None:
        """Note that a neighbour's link works, and wait for the chunks of a head that it pushes."""
        is_greater = self._store.order.is_preferred(announcement.summary, self._position.head.summary)
        if is_greater and announcement.is_pushed:
            self._head_request, self._head_time = (peer_id, announcement.key), time + self._channel.compute_timeout()
            self._requested_keys.setdefault(peer_id, set()).add(announcement.key)
        elif peer_id in self._peers_without_credit:
            self._due_peers.setdefault(peer_id, False)
        elif not is_greater and not self._head_request:
            return
        self.timer = -inf

    def receive_query(self, peer_id: str, query: EntryQuery, time: float) -> None:
        """Take a neighbour's query for an entry, or its reply."""
        if self._backlog.receive_query(peer_id, query, time):
            self._due_peers.setdefault(peer_id, False)
            self.timer = -inf

    def receive_chunk(self, peer_id: str, chunk: Chunk, is_new: bool, time: float) -> None:
        """Take a chunk that the store has seen."""
        self.timer, request, channel = -inf, (peer_id, chunk.key), self._channel
        if (request_time := self._first_request_times.pop(request, None)) is not None and chunk.attempt == 1:
            channel.record_round_trip(time - request_time)
        keys = self._requested_keys.setdefault(peer_id, set())
        is_expected = chunk.key in keys or self._position.head.fields.is_broadcast
        if not (is_new or is_expected) and time > self._request_times[peer_id] + channel.compute_timeout():
            self._due_peers.setdefault(peer_id, False)  # The cancellation may have been lost.
        if self._store.get_partial_blob(chunk.key) is None:
            keys.discard(chunk.key)
        if is_new and self._head_request and chunk.key == self._head_request[1]:
            self._head_request, self._attempt_counts[request] = request, 0
            self._head_time = time + channel.compute_chunk_timeout(chunk)
        elif is_new and chunk.key in self._backlog.masks:
            if self._backlog.record_chunk(chunk, time):
                self._due_peers.setdefault(peer_id, False)
        elif is_new and self._head_request is None and chunk.key[2] > self._position.head.index:
            if chunk.key[1] == self._position.head.term_id:
                self._record_arrival(time)
            # Its announcement may have been lost.
            self._poll_time, self._late_time = time + channel.compute_timeout(), max(self._late_time, time)

    def send_requests(self, time: float) -> float:
        """Send the requests that are due, and return the time of the next."""
        if time < self.timer:
            return self.timer
        head, backlog = self._position.head, self._backlog
        demand, standing_keys = self._collect_demand(time)
        is_deferring = time < backlog.deferral_end_time
        self.timer = self._update_head_request(demand, time)
        masks: defaultdict[str, dict[ObjectKey, int]] = defaultdict(dict)
        keys = {key for key in demand if (key[2] <= head.index if key[1] == head.term_id else key not in standing_keys)}
        if self._head_request is not None:
            peer_id, key = self._head_request
            masks[peer_id][key] = self._get_missing_mask(key, -1)
            keys.discard(key)
        sorted_keys = sorted(keys, key=lambda key: (key[2], key[0]))[: CATCH_UP.max_object_count]
        backlog.masks = {key: mask for key in sorted_keys if (mask := self._get_missing_mask(key, demand[key]))}
        if (source_id := self._update_backlog_source(time)) is not None:
            masks[source_id] |= backlog.masks
        needs_next = self._needs_entries or bool(standing_keys)
        if is_deferring or time < backlog.deferral_end_time:
            self.timer = min(self.timer, max(time, backlog.deferral_end_time))
        elif self._head_request is None and (needs_next or self._position.served_peers):
            self.timer = min(self.timer, self._poll_upstream(time))
        is_subscribing = (needs_next or self._push_source) and not backlog.is_lagging
        standing_request = self._choose_standing_request(time) if is_subscribing else None
        if standing_request != self._standing_request:
            for peer_id, _ in filter(None, (self._standing_request, standing_request)):
                self._due_peers.setdefault(peer_id, False)
            self._standing_request = standing_request
        needs_snapshot = self.is_snapshot_needed(time)
        if needs_snapshot and not self._backlog.is_snapshot_needed and (receiver_id := self._get_report_receiver()):
            self._due_peers.setdefault(receiver_id, False)
        self._backlog.is_snapshot_needed = needs_snapshot
        for peer_id in dict.fromkeys([*masks, *self._requested_keys, *self._due_peers]):
            if peer_id in self._due_peers or self._is_request_outdated(peer_id, masks[peer_id]):
                self._send_request(peer_id, masks[peer_id], time)
            if not masks[peer_id]:
                self._requested_keys.pop(peer_id, None)
        self.timer = min(self.timer, backlog.timer)
        return self.timer

    def _record_arrival(self, time: float) -> None:
        """Note that a later entry of the head's term has begun to arrive. A late one lengthens the next requests."""
        if time > self._late_time + FLOOD.late_rounds + self._position.deferral_rounds:
            self._standing_end_time = time + FLOOD.standing_rounds

    def _is_request_outdated(self, peer_id: str, masks: dict[ObjectKey, int]) -> bool:
        """A backlog that has only shrunk waits for the next poll, since children often change their sources."""
        requested_keys = self._requested_keys.get(peer_id, set())
        is_head_source = self._head_request is not None and self._head_request[0] == peer_id
        if peer_id == self._backlog.source_id and masks and not is_head_source:
            return not masks.keys() <= requested_keys
        return masks.keys() != requested_keys

    def _collect_demand(self, time: float) -> tuple[dict[ObjectKey, int], set[ObjectKey]]:
        """Return the chunks that this node or a child needs and that are not here, and the children's standing keys."""
        demand, standing_keys = dict.fromkeys(self.own_keys, -1), set()
        for upload in self._flood.uploads.values():
            if upload.pending and time < upload.request_time + FLOOD.standing_entry_count:
                standing_keys.update(upload.standing_keys)
                for key, mask in upload.pending.items():
                    demand[key] = demand.get(key, 0) | mask
        missing_keys = [key for key in demand if key[0] is not Kind.HEADER and not self._store.has_object(key)]
        return {key: demand[key] for key in missing_keys}, standing_keys

    def is_snapshot_needed(self, time: float) -> bool:
        """Return whether this node or a holder below it needs the sequencer to take a new snapshot."""
        return self.needs_snapshot or (self._flood.is_snapshot_requested(time) and not self.has_recent_snapshot())

    def has_recent_snapshot(self) -> bool:
        """Return whether the head's term has a snapshot that a new one would not improve on."""
        fields = self._position.head.fields
        is_recent = fields.logged_bytes < CATCH_UP.snapshot_request_fraction * self._store.snapshot_bytes
        return is_recent and fields.snapshot_index >= fields.term_start_index > 0

    def _choose_push_source(self, receiver_id: str) -> str:
        """Return `receiver_id`, or a closer neighbour if the sum has taken a detour."""
        head, live_ids = self._position.head, self._channel.port.get_live_peers()
        sources = {
            peer_id: self._flood.announcements[peer_id]
            for peer_id in self._flood.list_announcers(head.key)
            if peer_id in live_ids and (peer_id in self._position.upstream or peer_id == receiver_id)
        }
        return self._channel.choose_parent(receiver_id, sources, head)

    def _choose_standing_request(self, time: float) -> tuple[str, Span] | None:
        """Ask the parent for the entries after the head, or an announcer for those after a head that does not come."""
        head, request = self._position.head, self._head_request
        if request and request[1][1] != head.term_id:
            if self._awaited_key is None or self._awaited_key[1] != request[1][1]:
                self._awaited_key = request[1]
            if self.is_branch_overdue or self._attempt_counts[request] > FLOOD.forcing_attempt:
                self._standing_end_time = time + FLOOD.standing_rounds
                return request[0], Span(request[1], FLOOD.standing_entry_count)
        is_distant = self._position.path_delay > FLOOD.distant_rounds * FRACTION_UNITS
        # The link toward the parent may fail before an outage farther up ends.
        is_late = time < self._standing_end_time or time > self._late_time + FLOOD.late_rounds
        entry_count = FLOOD.standing_entry_count if is_distant or is_late else 1
        # The sender of a broadcast learns from this request that it must wait for this node's sum.
        is_immediate = entry_count > 1 or head.fields.is_broadcast
        peer_id = self._push_source or (is_immediate and next(iter(self._position.upstream), None))
        return (peer_id, Span((Kind.ENTRY, head.term_id, head.index + 1), entry_count)) if peer_id else None

    def _list_head_requests(self, demand: dict[ObjectKey, int], time: float) -> list[tuple[str, ObjectKey]]:
        """Return each neighbour that can send a greater head, or the entry of this node's header, with the object."""
        flood, head, requests = self._flood, self._position.head, []
        for peer_id in flood.list_greater_announcers(time):
            source = flood.announcements[peer_id]
            if source.term_id == head.term_id and time < self._backlog.deferral_end_time:
                continue
            if self._needs_entries or source.key in demand or self._backlog.is_lagging:
                requests.append((peer_id, source.key))
            elif flood.list_uninformed_peers(source.key) or self._must_store_head(source):
                # With only the header, a holder's request for the entry would cross each link twice more.
                # Another term of an established log ends a fork, so all holders behind this node need its entry.
                is_header = source.is_busy and (source.term_id == head.term_id or source.origin > 0)
                requests.append((peer_id, (Kind.HEADER, *source.key[1:]) if is_header else source.key))
        if requests or head.key not in demand:
            return requests
        return [
            (peer_id, head.key)
            for peer_id in flood.list_announcers(head.key)
            if peer_id in self._position.upstream or not flood.announcements[peer_id].fetch_depth
        ]

    def _must_store_head(self, announcement: Announcement) -> bool:
        """Return whether only one of several links is up. Another may return only after that one has failed.

        The links of a new log may not have come up yet, and its head is soon outranked.
        """
        port = self._channel.port
        return not announcement.origin and len(port.get_live_peers()) < 2 <= port.count_peers()

    def _update_head_request(self, demand: dict[ObjectKey, int], time: float) -> float:
        requests, current = self._list_head_requests(demand, time), self._head_request
        announcements, counts = self._flood.announcements, self._attempt_counts
        if not requests:
            self._head_request = None
            return inf
        if (
            current is None
            and self._standing_request
            and all(
                peer != self._standing_request[0] and key[1] == self._position.head.term_id for peer, key in requests
            )
        ):
            # The push is probably on its way, and a second copy would take another neighbour's budget.
            wait_rounds = FLOOD.push_wait_timeouts * self._channel.compute_timeout()
            self._push_end_time = min(self._push_end_time, time + wait_rounds)
            if time < self._push_end_time:
                return self._push_end_time
        requests.sort(
            key=lambda request: self._store.order.compute_key(announcements[request[0]].summary), reverse=True
        )
        parent_id = self._position.upstream[0] if self._position.upstream else None
        greatest_key = requests[0][1]

        def rank_request(request: tuple[str, ObjectKey]) -> tuple[int, ...]:
            source, is_other = announcements[request[0]], request != (parent_id, self._position.head.key)
            cost = self._channel.compute_source_cost(source, self._position.head)
            return counts[request], request[1] != greatest_key, is_other, source.fetch_depth, cost

        best = min(requests, key=rank_request)
        if current is not None and current in requests:
            if counts[current] > 1 and not counts[best]:
                answer_time = self._request_times[current[0]] + self._compute_head_timeout(current, 0)
                self._head_time = min(self._head_time, answer_time)
            if time < self._head_time:
                return self._head_time
            if counts[current] == 1 and not announcements[current[0]].fetch_depth:
                self._requested_keys.get(current[0], set()).discard(current[1])  # It was refused, so it is not open.
        if not counts[best] and not announcements[best[0]].fetch_depth:
            self._first_request_times[best] = time
        self._head_request, self._head_time = best, time + self._compute_head_timeout(best, counts[best])
        counts[best] += 1
        if (repeat_count := counts.total() - FLOOD.forcing_attempt) >= 0:
            # The sources probably wait for their budgets. Quick requests would take this node's, for its children.
            wait_rounds = min(repeat_count * FLOOD.request_backoff_rounds, CATCH_UP.source_timeout_rounds)
            self._head_time = max(self._head_time, self._channel.compute_poll_time(time + wait_rounds))
            counts[best] = max(counts[best], FLOOD.forcing_attempt)
        self._due_peers.setdefault(best[0], False)
        return self._head_time

    def _compute_head_timeout(self, request: tuple[str, ObjectKey], attempt: int) -> float:
        fetch_depth = self._flood.announcements[request[0]].fetch_depth * (request[1][0] is Kind.ENTRY)
        factor = 1 + FLOOD.fetch_hop_timeouts * fetch_depth
        return min(factor * self._channel.compute_timeout(attempt), FLOOD.max_timeout_rounds)

    def list_snapshot_sources(self, time: float) -> list[str]:
        """Return the upstream neighbours and the holders at the head, or those of them that were heard recently."""
        flood, position = self._flood, self._state.position
        holder_ids = [peer_id for peer_id in flood.list_followers() if flood.announcements[peer_id].is_at_head]
        peer_ids = list(dict.fromkeys([*holder_ids, *position.upstream]))
        return [peer_id for peer_id in peer_ids if self._channel.has_heard(peer_id, time - 1)] or peer_ids

    def _update_backlog_source(self, time: float) -> str | None:
        backlog, had_source = self._backlog, self._backlog.source_id is not None
        is_poll_due = backlog.update_source(time)
        backlog.send_queries(time)
        if backlog.source_id is not None and (is_poll_due or not had_source):
            self._due_peers[backlog.source_id] = is_poll_due or self._due_peers.get(backlog.source_id, False)
        return backlog.source_id

    def _poll_upstream(self, time: float) -> float:
        """While the next entry is late, poll each upstream neighbour until it answers, and then once per round.

        Neighbours without spare budget do not answer, so they are polled in turn.
        """
        if time >= self._poll_time:
            self._poll_time = self._channel.compute_poll_time(time)
            request_times, has_heard = self._request_times, self._channel.has_heard
            peer_ids = [
                peer_id
                for peer_id in filter(None, (*self._position.upstream, self._push_source))
                if request_times[peer_id] <= self._late_time
                or not has_heard(peer_id, max(request_times[peer_id], time - 1))
            ]
            if peer_ids:
                self._due_peers[min(peer_ids, key=request_times.__getitem__)] = True
        return self._poll_time

    def _send_request(self, peer_id: str, masks: dict[ObjectKey, int], time: float) -> None:
        """Give credit only to a neighbour that has been heard, since the chunks of any other are probably lost."""
        channel = self._channel
        recent_time = min(self._request_times[peer_id], time - FLOOD.credit_timeouts * channel.compute_timeout())
        has_credit = channel.has_heard(peer_id, recent_time)
        needs_credit = bool(masks) and not has_credit
        (self._peers_without_credit.add if needs_credit else self._peers_without_credit.discard)(peer_id)
        is_head_source = self._head_request is not None and self._head_request[0] == peer_id
        standing_peer_id, standing_span = self._standing_request or (None, None)
        request = Request(
            self._modality,
            create_spans(masks),
            self._attempt_counts[self._head_request] if self._head_request and is_head_source else 0,
            standing_span if peer_id == standing_peer_id else None,
            has_credit,
            self._due_peers.pop(peer_id, False) or needs_credit,
            self._backlog.is_snapshot_needed and peer_id == self._get_report_receiver(),
            self._is_trunk or time < self._standing_end_time or self._position.head.fields.is_broadcast,
        )
        channel.send_message(peer_id, request, time)
        self._requested_keys[peer_id], self._request_times[peer_id] = set(masks), time
        if peer_id == self._backlog.source_id:
            self._backlog.record_request(request.needs_answer, time)

    def _get_report_receiver(self) -> str | None:
        """Return the neighbour that is told of the need for a snapshot."""
        if self._backlog.source_id or self._standing_request is None:
            return self._backlog.source_id or next(iter(self._position.upstream), None)
        return self._standing_request[0]

    def _get_missing_mask(self, key: ObjectKey, mask: int) -> int:
        blob = self._store.get_partial_blob(key)
        if blob is None:
            return mask
        return mask & ~blob.mask if mask & ~blob.mask & (1 << blob.chunk_count) - 1 else 0
