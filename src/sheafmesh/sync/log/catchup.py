"""Brings a holder's chain to the head that the node follows.

The holder walks from the head toward its own chain by parent hashes, fetching what is not cached. It stops at a
snapshot entry and fetches the snapshot instead when that takes fewer bytes, or when the walk cannot succeed. If the
latest snapshot is far behind the head, it first asks the sequencer for a new one.
"""

from math import inf

from sheafmesh.sync.log.chain import Chain, Replay
from sheafmesh.sync.log.entry import GENESIS, Entry
from sheafmesh.sync.log.messages import Kind, ObjectKey
from sheafmesh.sync.log.store import ObjectStore

# A snapshot is taken on request once the factors after the last one amount to this share of its size.
SNAPSHOT_REQUEST_SHARE = 0.5
_SNAPSHOT_TIMEOUT_ROUNDS = 4.0
# Up to this many entries arrive sooner than a requested snapshot of any size.
_ALWAYS_REPLAYED_COUNT = 8


class CatchUp:
    """Owns a holder's chain on the event loop."""

    def __init__(self, chain: Chain, store: ObjectStore) -> None:
        self.chain = chain
        self.needs_snapshot = False
        self._store = store
        self.behind_since = inf
        self.snapshot_target: Entry | None = None
        self._drift_index: int | None = None
        for entry in chain.entries:
            store.add_entry(entry)
        if chain.snapshot:
            store.add_snapshot(chain.base.hash, chain.snapshot)

    def follow_head(self, head: Entry, stalled_key: ObjectKey | None, time: float) -> ObjectKey | None:
        """Move the chain to `head` if the needed objects are cached; otherwise return the next object to fetch, if any.

        `stalled_key` is an object whose download makes no progress.
        """
        if head.hash == self.chain.tip.hash:
            self._adopt_chain(self.chain)
            return None
        self.behind_since = min(self.behind_since, time)
        path, is_connected = self._list_cached_ancestors(head)
        if is_connected:
            self._adopt_chain(self.chain.extend(path[::-1]))
            return None
        snapshots = [entry for entry in path if entry.is_snapshot and entry.index >= (self._drift_index or 0)]
        for base in snapshots:
            snapshot = b"" if base is GENESIS else self._store.get_snapshot(base.hash)
            if snapshot is not None:
                self._adopt_chain(Chain(tuple(path[path.index(base) :: -1]), snapshot))
                return None
        self.needs_snapshot = False
        target = self.snapshot_target
        if target is not None and target in snapshots and stalled_key != (Kind.SNAPSHOT, target.hash):
            return Kind.SNAPSHOT, target.hash
        is_stalled = stalled_key == (Kind.ENTRY, path[-1].fields.parent)
        if self._is_replay_cheaper(path[-1]) and not is_stalled:
            return Kind.ENTRY, path[-1].fields.parent
        if snapshots:
            self.snapshot_target = snapshots[0]
            return Kind.SNAPSHOT, snapshots[0].hash
        is_snapshot_old = head.fields.logged_bytes >= SNAPSHOT_REQUEST_SHARE * self._store.snapshot_bytes
        self.needs_snapshot = is_snapshot_old or self._drift_index is not None or is_stalled
        is_waiting = is_snapshot_old and time - self.behind_since < _SNAPSHOT_TIMEOUT_ROUNDS
        return None if is_waiting or self._drift_index is not None else (Kind.ENTRY, path[-1].fields.parent)

    def take_replay(self, replay: Replay) -> None:
        """Adopt the snapshot that `replay` computed, or truncate the chain before the entry that it rejected."""
        base = replay.chain.base
        if replay.rejected is not None and replay.rejected.hash in self.chain.offsets:
            self._store.remove_snapshot(base.hash)
            self.chain, self._drift_index = replay.chain, replay.rejected.index
        elif self.chain.offsets.get(base.hash):
            self._store.add_snapshot(base.hash, replay.chain.snapshot)
            self.chain = self.chain.rebase(base, replay.chain.snapshot)

    def _list_cached_ancestors(self, head: Entry) -> tuple[list[Entry], bool]:
        """Return the cached ancestors of `head`, newest first, and whether the last one's parent is on the chain."""
        path = [head]
        while self._drift_index is not None or path[-1].fields.parent not in self.chain.offsets:
            parent = self._store.get_entry(path[-1].fields.parent)
            if parent is None:
                return path, False
            path.append(parent)
        return path, True

    def _is_replay_cheaper(self, oldest: Entry) -> bool:
        """Estimate the fork point from the terms, and compare the entries from there to `oldest` with a snapshot."""
        tip = self.chain.tip
        fork_index = tip.index
        if not tip.is_in_term_of(oldest) and tip is not GENESIS:
            fork_index = min(tip.index, max(tip.fields.term_start_index, oldest.fields.term_start_index) - 1)
        if fork_index >= oldest.index - 1:
            # The walk has reached the estimate without meeting the chain, so the fork precedes this node's own term.
            fork_index = tip.fields.term_start_index - 1
        missing_count = oldest.index - 1 - fork_index
        if self._drift_index is not None or fork_index < self.chain.base.index or missing_count <= 0:
            return False
        return (
            missing_count <= _ALWAYS_REPLAYED_COUNT
            or missing_count * max(len(oldest.data), oldest.fields.next_factor_bytes) <= self._store.snapshot_bytes
        )

    def _adopt_chain(self, chain: Chain) -> None:
        self.chain = chain
        self.needs_snapshot = False
        self.behind_since = inf
        self.snapshot_target = self._drift_index = None
