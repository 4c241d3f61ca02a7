"""Brings a holder's chain to the head that the node follows.

The holder walks from the head toward genesis, by parent hashes where it has the entries and by term and index where it
has not. A *plan* starts at an entry of its own chain or at a snapshot, and takes all entries after that. The holder
fetches the objects of the plan that lacks the fewest bytes, and advances its chain up to that plan's first gap.
"""

from collections.abc import Callable, Iterator
from math import inf
from typing import NamedTuple

from sheafmesh.mesh.blobs import Blob
from sheafmesh.sync.log.activation import find_common_entry, get_activation_round
from sheafmesh.sync.log.chain import Chain, Replay
from sheafmesh.sync.log.channel import estimate_message_bytes
from sheafmesh.sync.log.entry import GENESIS, Entry, Kind, ObjectKey, get_hash_key
from sheafmesh.sync.log.parameters import ACTIVATION, CATCH_UP
from sheafmesh.sync.log.store import ObjectStore


class _Plan(NamedTuple):
    """`entries` are the head and its ancestors down to the start, with None for a missing one."""

    missing_bytes: float
    keys: list[ObjectKey]
    entries: list[Entry | None]
    snapshot_key: ObjectKey | None = None


class CatchUp:
    """Owns a holder's chain on the event loop. `snapshot_rounds` is the time that it takes to replace a plan."""

    def __init__(
        self,
        chain: Chain,
        store: ObjectStore,
        snapshot_rounds: float = 0.0,
        get_snapshot_blob: Callable[[ObjectKey], Blob | None] = lambda key: None,
    ) -> None:
        self._get_snapshot_blob = get_snapshot_blob
        self.chain = chain
        self.needs_snapshot = False
        self.behind_since = inf
        self._store = store
        self._max_stalled_head_count = max(CATCH_UP.min_stalled_head_count, snapshot_rounds)
        self._stalled_head_count = self._waiting_head_count = 0
        # No plan starts below this index, after a replay has rejected an entry or older objects were not to be had.
        self._min_start_index = 0
        self._is_rejected = False
        for entry in chain.entries:
            store.add_entry(entry)
        if chain.snapshot:
            store.add_snapshot(get_snapshot_key(chain.base), chain.snapshot)

    def record_progress(self) -> None:
        """Note that a chunk of the plan has arrived."""
        self._stalled_head_count = 0

    def record_head(self, head: Entry) -> None:
        """Count a stall in heads, not in time, so that a link outage is not taken for one."""
        self._stalled_head_count += 1
        self._waiting_head_count += 1
        # A holder without any entry has no progress to lose, and restarted peers have none from before their snapshot.
        is_empty = self.chain.tip is GENESIS
        max_head_count = CATCH_UP.min_stalled_head_count if is_empty else self._max_stalled_head_count
        if self._stalled_head_count > max_head_count and not self._is_rejected:
            self._min_start_index = head.fields.snapshot_index

    def follow_head(self, head: Entry, time: float) -> list[ObjectKey]:
        """Move the chain toward `head` over the cached objects, and return the objects to fetch."""
        plan = _Plan(0, [], []) if head == self.chain.tip else self._choose_plan(head)
        chain = self._build_chain(plan)
        if chain is not None and (chain.tip == head or self._is_improvement(chain, time)):
            self.chain, self._is_rejected = chain, False
        if self.chain.tip == head:
            self.behind_since = inf
            self._stalled_head_count = self._waiting_head_count = self._min_start_index = 0
            self.needs_snapshot = self._is_rejected = False
            return []
        self.behind_since = min(self.behind_since, time)
        can_skip = not self._must_replay(head)
        is_long = can_skip and is_replay_excessive(len(plan.keys), plan.missing_bytes, self._store)
        is_stalled = can_skip and self._stalled_head_count > self._max_stalled_head_count
        self.needs_snapshot = is_long or is_stalled or not plan.keys
        # While a new snapshot is on its way, a long replay would only take its budget.
        self._waiting_head_count *= is_long
        is_waiting = is_long and self._waiting_head_count <= CATCH_UP.max_waiting_head_count
        return plan.keys[:1] if is_waiting else plan.keys

    def take_replay(self, replay: Replay, served_chain: Chain) -> None:
        """Adopt the snapshot that `replay` computed, or truncate the chain before the entry that it rejected.

        The entries before a snapshot stay until it is served, so that a lost fork can return to them.
        """
        base = replay.chain.base
        if replay.rejected is not None and replay.rejected.hash in self.chain.offsets:
            self._store.remove_object(get_snapshot_key(base))
            self.chain, self._min_start_index, self._is_rejected = replay.chain, replay.rejected.index, True
        elif self.chain.offsets.get(base.hash):
            self._store.add_snapshot(get_snapshot_key(base), replay.chain.snapshot)
        if self.chain.offsets.get(served_chain.base.hash):
            self.chain = self.chain.replace_base(served_chain.base, served_chain.snapshot)

    def _is_improvement(self, chain: Chain, time: float) -> bool:
        """Return whether to follow `chain`, which does not reach the head yet.

        It need not outrank a fork of which no entry is active, nor any if it ends in the entries that the others serve.
        Its own entries would otherwise be served too late.
        """
        if self._store.order.is_preferred(chain.tip.summary, self.chain.tip.summary):
            return True
        if chain.tip.hash in self.chain.offsets or chain.base != self.chain.base:
            return False
        if get_activation_round(chain.tip) > time - ACTIVATION.period_rounds:
            return True
        fork_entries = (entry for entry in self.chain.entries if entry.hash not in chain.offsets)
        return all(get_activation_round(entry) > time for entry in fork_entries)

    def _must_replay(self, head: Entry) -> bool:
        """Return whether a replay agrees sooner than a snapshot, although it may have more bytes.

        A snapshot agrees only from its activation on, and one on request shortens the delay of all that still replay.
        So only the missing entries that are already active count against a replay, until such a request is granted.
        """
        entry = find_common_entry(self.chain.entries, head)
        if entry is None or self._is_rejected or self._min_start_index > entry.index:
            return False
        overdue_rounds = head.fields.round - get_activation_round(entry)
        if head.fields.skipped_round_count or self._has_requested_snapshot(head, entry):
            return overdue_rounds <= 0
        max_bytes = CATCH_UP.snapshot_request_ratio * self._store.snapshot_bytes
        max_entry_count = max_bytes // estimate_message_bytes(entry.fields.next_factor_bytes)
        return overdue_rounds <= min(max_entry_count, ACTIVATION.max_delay_rounds)

    def _has_requested_snapshot(self, head: Entry, common_entry: Entry) -> bool:
        """Return whether a snapshot entry with a short delay is known between both entries."""
        entry = self._store.find_entry((Kind.ENTRY, head.term_id, head.fields.snapshot_index))
        if entry is None or entry.index <= common_entry.index:
            return False
        return entry.fields.activation_delay <= ACTIVATION.max_snapshot_delay_rounds

    def _list_ancestors(self, head: Entry) -> Iterator[tuple[ObjectKey, Entry | None, Entry]]:
        """Yield from the head on each key, its entry if that is known, and the oldest known entry so far."""
        own_entries = {entry.key: entry for entry in self.chain.entries}
        oldest = head
        yield head.key, head, head
        for index in reversed(range(head.index)):
            key, is_in_term = (Kind.ENTRY, oldest.term_id, index), index >= oldest.fields.term_start_index
            entry = own_entries.get(key) or self._store.find_entry(key)
            if oldest.index == index + 1 and (entry is None or entry.hash != oldest.fields.parent):
                key = key if is_in_term and entry is None else get_hash_key(oldest.fields.parent, index)
                offset = self.chain.offsets.get(oldest.fields.parent)
                entry = self._store.get_entry(oldest.fields.parent) if offset is None else self.chain.entries[offset]
            elif not is_in_term:
                return
            oldest = entry or oldest
            yield key, entry, oldest

    def _choose_plan(self, head: Entry) -> _Plan:
        """Entries shrink while a hub is congested, so the missing ones may be as large as the tip's."""
        best, store, tip = _Plan(inf, [], []), self._store, self.chain.tip
        entry_bytes = estimate_message_bytes(max(head.fields.next_factor_bytes, tip.fields.next_factor_bytes))
        keys: list[ObjectKey] = []
        entries: list[Entry | None] = []
        gap_bytes = later_bytes = 0
        for key, entry, oldest in self._list_ancestors(head):
            index = key[2]
            entries.append(entry)
            keys += [] if entry else [key]
            if entry is None:
                gap_bytes = _estimate_gap_bytes(oldest, index, entry_bytes)
            else:
                gap_bytes, later_bytes = 0, later_bytes + gap_bytes
            missing_bytes = later_bytes + gap_bytes
            is_own = entry is not None and (entry is GENESIS or entry.hash in self.chain.offsets)
            is_allowed = index >= self._min_start_index or not (keys or self._is_rejected)
            if missing_bytes >= best.missing_bytes or not is_allowed:
                return best
            if is_own:
                return _Plan(missing_bytes, keys, entries)
            is_in_known_term = entry or index >= oldest.fields.term_start_index
            if index == oldest.fields.snapshot_index and is_in_known_term and not self._must_replay(head):
                snapshot_key = get_snapshot_key(oldest, index)
                blob, is_cached = self._get_snapshot_blob(snapshot_key), store.has_object(snapshot_key)
                missing_fraction = 1 - blob.stored_count / blob.info.block_count if blob else 1
                missing_bytes += 0 if is_cached else round(missing_fraction * store.snapshot_bytes)
                if missing_bytes < best.missing_bytes:
                    best = _Plan(missing_bytes, keys + ([] if is_cached else [snapshot_key]), [*entries], snapshot_key)
        if not keys:
            return best
        # The walk has reached an earlier term, of which nothing is known. At best it continues this node's chain.
        fork_index = tip.index if tip.index < index else tip.fields.term_start_index - 1
        missing_bytes = later_bytes + gap_bytes + entry_bytes * max(0, index - 1 - fork_index)
        return min(best, _Plan(missing_bytes, keys, []), key=lambda plan: plan.missing_bytes)

    def _build_chain(self, plan: _Plan) -> Chain | None:
        """Return the chain from the plan's start up to its first gap, if the start is here."""
        entries: list[Entry] = []
        for entry in reversed(plan.entries):
            if entry is None or (entries and entry.fields.parent != entries[-1].hash):
                break
            entries.append(entry)
        if entries and plan.snapshot_key is not None:
            snapshot = self._store.get_snapshot(plan.snapshot_key)
            return Chain(tuple(entries), snapshot) if snapshot else None
        if len(entries) < 2:
            return None
        return (
            self.chain.append_entries(entries[1:]) if entries[0].hash in self.chain.offsets else Chain(tuple(entries))
        )


def _estimate_gap_bytes(entry: Entry, first_index: int, entry_bytes: int) -> int:
    """Return the size of the ancestors of `entry` from `first_index` on. `logged_bytes` start at a snapshot."""
    fields, count = entry.fields, entry.index - first_index
    logged_count = entry.index - 1 - fields.snapshot_index
    if logged_count <= 0:
        return count * entry_bytes
    mean_bytes = estimate_message_bytes((fields.logged_bytes - len(fields.factor)) // logged_count)
    return count * mean_bytes + max(0, count - logged_count) * max(0, entry_bytes - mean_bytes)


def count_missed_entries(previous: Entry, head: Entry) -> int | None:
    """Return how many entries up to `head` the branch of `previous` lacks, or None if their terms do not tell."""
    if previous is GENESIS or previous.is_in_term_of(head):
        return head.index - previous.index
    if head.fields.previous_term_id == previous.term_id:
        first_index = head.fields.term_start_index
    elif previous.fields.previous_term_id == head.term_id:
        first_index = previous.fields.term_start_index
    elif previous.fields.previous_term_id == head.fields.previous_term_id:
        first_index = min(previous.fields.term_start_index, head.fields.term_start_index)
    else:
        return None
    return head.index + 1 - min(first_index, previous.index + 1)


def is_replay_excessive(entry_count: int, missing_bytes: float, store: ObjectStore) -> bool:
    """Return whether the missing entries are so many and so large that a new snapshot is the better plan."""
    is_large = missing_bytes > CATCH_UP.snapshot_request_ratio * store.snapshot_bytes
    return is_large and entry_count > CATCH_UP.always_replayed_count


def get_snapshot_key(entry: Entry, index: int | None = None) -> ObjectKey:
    """Return the key of the snapshot at `entry`, or at an `index` in its term."""
    return Kind.SNAPSHOT, entry.term_id, entry.index if index is None else index
