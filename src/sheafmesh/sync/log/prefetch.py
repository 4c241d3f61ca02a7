"""A relay fetches a snapshot as soon as it sees its entry, if a holder behind it has asked for one.

The holder would otherwise request it only after that entry has arrived, which takes two more crossings of each link.
"""

from sheafmesh.sync.log.catchup import get_snapshot_key
from sheafmesh.sync.log.download import Downloader
from sheafmesh.sync.log.entry import Entry, Kind, ObjectKey
from sheafmesh.sync.log.parameters import ENTRIES
from sheafmesh.sync.log.snapshots import SnapshotTransfer


class SnapshotPrefetcher:
    """One modality's, at a node without the sensor."""

    def __init__(self, modality: int, downloader: Downloader, snapshots: SnapshotTransfer) -> None:
        self._modality, self._downloader, self._snapshots = modality, downloader, snapshots
        self._key: ObjectKey | None = None

    def update_demand(self, head: Entry, is_requested: bool, time: float) -> None:
        """Fetch the latest snapshot of `head` and the entries from it on, if it is recent and `is_requested`."""
        fields = head.fields
        key = get_snapshot_key(head, fields.snapshot_index)
        is_recent = self._downloader.has_recent_snapshot() or (
            fields.snapshot_index >= max(1, fields.term_start_index, head.index + 1 - ENTRIES.min_snapshot_interval)
        )
        if is_requested and is_recent:
            self._key = key
            indices = range(fields.snapshot_index, head.index + 1)
            self._downloader.own_keys = [(Kind.ENTRY, head.term_id, index) for index in indices]
        elif key != self._key:
            self._key, self._downloader.own_keys = None, []
        self._snapshots.require_snapshot(self._modality, self._key, time)
