"""The copy of a node's earlier models that outlives its data directory. No peer keeps those entries of the logs.

Invariant: it holds only what the mesh has shared: the weights of log entries, and the sheaf's sections.
"""

import zlib
from collections.abc import Callable, Mapping, Sequence

import msgspec

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.node.checkpoint import PENDING_MEMBERS_RECORD
from sheafmesh.node.local_model import LOCAL
from sheafmesh.node.saved_model import SavedMember

_CHECKSUM_BYTES = 4


class PendingMembers:
    """The members of the backup that a wiped or restored disk has yet to get back.

    The checkpoint's `records` name them, so a restart neither loses one nor returns one that the node has removed.
    """

    def __init__(self, records: Mapping[str, bytes], stored_members: Sequence[SavedMember]) -> None:
        record = records.get(PENDING_MEMBERS_RECORD)
        self._withdrawn_count_by_round = msgspec.msgpack.decode(record, type=dict[int, int]) if record else {}
        self._stored_rounds = {item.model.round for item in stored_members}
        self._members: list[SavedMember] = []

    def load_backup(self, backup: Sequence[SavedMember], is_disk_intact: bool) -> None:
        """Take the members that the checkpoint lacks. If `is_disk_intact`, it lacks only those that it names."""
        counts = self._withdrawn_count_by_round
        self._members = [
            item._replace(withdrawn_count=counts.get(item.model.round, item.withdrawn_count))
            for item in backup
            if item.model.round in counts or not (is_disk_intact or item.model.round in self._stored_rounds)
        ]

    def apply_withdrawals(self, buffer: SampleBuffer) -> None:
        """Remove the members after many withdrawals. A wipe or a restore has reset the count of those."""
        count = buffer.withdrawn_row_count
        members = (item._replace(withdrawn_count=min(item.withdrawn_count, count)) for item in self._members)
        self._members = [item for item in members if not has_many_withdrawals(item, buffer)]

    def take_members(self, predicate: Callable[[SavedMember], bool]) -> list[SavedMember]:
        """Remove and return the members that satisfy `predicate`."""
        members, self._members = self._members, [item for item in self._members if not predicate(item)]
        return list(filter(predicate, members))

    def clear_members(self) -> None:
        self._members = []

    def encode_records(self) -> dict[str, bytes]:
        """Return the checkpoint's record, which is absent without pending members."""
        counts = {item.model.round: item.withdrawn_count for item in self._members}
        return {PENDING_MEMBERS_RECORD: msgspec.msgpack.encode(counts)} if counts else {}


def has_many_withdrawals(member: SavedMember, buffer: SampleBuffer) -> bool:
    """Return whether `retraining_fraction` of the rows have been deleted or relabelled since `member` was frozen."""
    withdrawn_count = buffer.withdrawn_row_count - member.withdrawn_count
    return withdrawn_count >= max(LOCAL.retraining_fraction * len(buffer.samples), 1)


def encode_member_backup(record: bytes) -> bytes:
    """Return the backup of `MEMBERS_RECORD`. `record` is empty if the checkpoint has none."""
    members = msgspec.msgpack.decode(record, type=list[SavedMember]) if record else []
    body = msgspec.msgpack.encode([item.remove_private_arrays() for item in members if item.entry_ids])
    return zlib.crc32(body).to_bytes(_CHECKSUM_BYTES) + body


def decode_member_backup(backup: bytes) -> list[SavedMember]:
    """Return the members, which have no heads. Raise `ValueError` if `backup` is damaged."""
    checksum, body = int.from_bytes(backup[:_CHECKSUM_BYTES]), backup[_CHECKSUM_BYTES:]
    if not body or zlib.crc32(body) != checksum:
        raise ValueError("its checksum is wrong")
    return msgspec.msgpack.decode(body, type=list[SavedMember])
