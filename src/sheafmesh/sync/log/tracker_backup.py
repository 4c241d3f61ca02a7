"""The copies of a node's `TrackerRecord`s in its external record, which outlast a wipe or a restore of its disk.

Without them, a wipe would lose the deletions that no neighbour has heard of, and a restore would repeat the others.
"""

from collections.abc import Mapping

import msgspec
from msgspec.structs import astuple, replace

from sheafmesh.sync.log.deletion_tracker import TrackerRecord, get_tracker_key
from sheafmesh.sync.log.ledger import compute_holder_id
from sheafmesh.sync.records import ENGINE_RECORD_PREFIX

# What the privacy accounts leave of an external record. A copy takes 80 to 200 bytes.
MAX_BACKUP_BYTES = 1500


class _PackedRecord(TrackerRecord, array_like=True):
    """It has only the holder's own `deletions`, and no `scene_keys`."""


def update_tracker_backups(
    backups: Mapping[str, bytes], records: Mapping[str, bytes | None], node_id: str
) -> dict[str, bytes]:
    """Return `backups` with the trackers in the checkpoint's `records`. The least recently changed make room."""
    updated, holder_id = dict(backups), compute_holder_id(node_id)
    for key, value in records.items():
        if value and key.startswith(ENGINE_RECORD_PREFIX) and key.endswith(get_tracker_key("")):
            record = msgspec.msgpack.decode(value, type=TrackerRecord)
            record.deletions = [item for item in record.deletions if item.holder_id == holder_id]
            record.scene_keys = []
            updated.pop(key, None)
            updated[key] = msgspec.msgpack.encode(_PackedRecord(*astuple(record)))
    while len(msgspec.msgpack.encode(updated)) > MAX_BACKUP_BYTES:
        del updated[next(iter(updated))]
    return updated


def restore_trackers(backups: Mapping[str, bytes], records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the trackers that the checkpoint's `records` lack, or have only from before a deletion."""
    restored = {}
    for key, value in backups.items():
        backup = TrackerRecord(*astuple(msgspec.msgpack.decode(value, type=_PackedRecord)))
        stored = msgspec.msgpack.decode(records[key], type=TrackerRecord) if key in records else TrackerRecord()
        if key not in records or stored.withdrawn_count < backup.withdrawn_count:
            # The disk's models have trained only from the entries that its own record counts.
            counts = stored if stored.retraining_round == backup.retraining_round else TrackerRecord()
            backup = replace(
                backup,
                deletions=stored.deletions + backup.deletions,
                trained_entry_count=counts.trained_entry_count,
                unlimited_entry_count=counts.unlimited_entry_count,
            )
            restored[key] = msgspec.msgpack.encode(backup)
    return restored
