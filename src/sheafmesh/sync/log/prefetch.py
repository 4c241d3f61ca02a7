"""A relay requests and fetches a snapshot for the holders behind it, so that a heal waits for each link less often.

Without this, five things cross a line of relays in turn: the winning head, the request for a snapshot, its entry, the
request for its blocks, and those blocks. With it, the relay at which the two branches meet sends the request, and each
relay keeps the snapshot and the entries after it for when its next link is up.
"""

from math import inf

from sheafmesh.sync.log.catchup import count_missed_entries, get_snapshot_key, is_replay_excessive
from sheafmesh.sync.log.channel import estimate_message_bytes
from sheafmesh.sync.log.download import Downloader
from sheafmesh.sync.log.entry import GENESIS, Entry, Kind, ObjectKey
from sheafmesh.sync.log.parameters import ENTRIES, FLOOD
from sheafmesh.sync.log.snapshots import SnapshotTransfer


class SnapshotPrefetcher:
    """One modality's, at a node without the sensor. A demand outlasts both its request and the head's expiry."""

    def __init__(self, modality: int, downloader: Downloader, snapshots: SnapshotTransfer) -> None:
        self._modality, self._downloader, self._snapshots = modality, downloader, snapshots
        self._head = GENESIS
        self._term_id = 0  # Of the branch whose snapshot is needed.
        self._end_time = -inf
        self._key: ObjectKey | None = None

    def update_demand(self, head: Entry, is_requested: bool, time: float) -> None:
        """Take a new head, or a request for a new snapshot. Fetch a recent snapshot and the entries from it on."""
        fields, downloader = head.fields, self._downloader
        previous, self._head = self._head, head
        if head is not GENESIS and (is_requested or self._is_fork_long(previous, head)):
            self._term_id, self._end_time = head.term_id, time + FLOOD.prefetch_rounds
        key, is_demanded = get_snapshot_key(head, fields.snapshot_index), time < self._end_time
        is_on_branch = is_demanded and head.term_id == self._term_id
        is_recent = downloader.has_recent_snapshot() or (
            fields.snapshot_index >= max(1, fields.term_start_index, head.index + 1 - ENTRIES.min_snapshot_interval)
        )
        if is_on_branch and is_recent and (is_requested or self._key is None):
            self._key = key
        elif not is_demanded or (is_on_branch and self._key not in (None, key)):
            self._key, self._end_time, is_on_branch = None, -inf, False
        indices = range(fields.snapshot_index, head.index + 1) if self._key == key else ()
        downloader.own_keys = [(Kind.ENTRY, head.term_id, index) for index in indices]
        downloader.needs_snapshot = is_on_branch and self._key is None
        self._snapshots.require_snapshot(self._modality, self._key, time)

    def _is_fork_long(self, loser: Entry, winner: Entry) -> bool:
        """Return whether the holders that follow `loser` will ask for a snapshot when they get `winner`."""
        if loser is GENESIS or loser.is_in_term_of(winner) or not (missed_count := count_missed_entries(loser, winner)):
            return False
        entry_count = missed_count - winner.fields.activation_delay  # They replay the entries that are not active.
        missing_bytes = entry_count * estimate_message_bytes(winner.fields.next_factor_bytes)
        return is_replay_excessive(entry_count, missing_bytes, self._snapshots.logs[self._modality].store)
