"""The copy of a node's earlier models that outlives its data directory. No peer keeps those entries of the logs.

Invariant: it holds only what the mesh has shared: the weights of log entries, and the sheaf's sections.
"""

import zlib

import msgspec
from msgspec.structs import replace

from sheafmesh.node.checkpoint import MEMBERS_RECORD
from sheafmesh.node.saved_model import SavedMember, encode_arrays
from sheafmesh.storage.types import Commit

_CHECKSUM_BYTES = 4


def encode_member_backup(commit: Commit) -> bytes | None:
    """Return the backup to store after `commit`, or None if that changes no member."""
    if MEMBERS_RECORD not in commit.records:
        return None
    record = commit.records[MEMBERS_RECORD]
    members = msgspec.msgpack.decode(record, type=list[SavedMember]) if record else []
    body = msgspec.msgpack.encode(
        [item._replace(model=replace(item.model, private=encode_arrays({}))) for item in members if item.entry_ids]
    )
    return zlib.crc32(body).to_bytes(_CHECKSUM_BYTES) + body


def decode_member_backup(backup: bytes) -> list[SavedMember]:
    """Return the members, which have no heads. Raise `ValueError` if `backup` is damaged."""
    checksum, body = int.from_bytes(backup[:_CHECKSUM_BYTES]), backup[_CHECKSUM_BYTES:]
    if not body or zlib.crc32(body) != checksum:
        raise ValueError("its checksum is wrong")
    return msgspec.msgpack.decode(body, type=list[SavedMember])
