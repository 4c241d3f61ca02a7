"""Whether a node's identity has never served, so that it may answer with its own model during a long catch-up.

A node is *new* from a start with neither a checkpoint nor an external record, until it is ready by the usual rules. A
machine that is set up again from the enrolled files starts in the same way. So each node remembers the peers that it
has seen while they were not new, and a new node is *admitted* only once all its live neighbours confirm that it is.

Invariant: a start with a wiped or restored disk is never admitted, unless no neighbour has seen that node before.
"""

import zlib
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from sheafmesh.node.external_record import CommitHistory
from sheafmesh.node.reports import Report

JOINING_RECORD = "joining"
MAX_KNOWN_PEER_COUNT = 256


class _JoiningRecord(msgspec.Struct, frozen=True):
    is_new: bool = False
    is_admitted: bool = False
    known_peers: tuple[int, ...] = ()  # The hashes of the peers that were not new, oldest first.


def _hash_node_id(node_id: str) -> int:
    return zlib.crc32(node_id.encode())


class JoiningState:
    """`records` are those of the start's checkpoint."""

    def __init__(self, node_id: str, records: Mapping[str, bytes], history: CommitHistory) -> None:
        self._own_hash = _hash_node_id(node_id)
        stored = records.get(JOINING_RECORD)
        self._record = msgspec.msgpack.decode(stored, type=_JoiningRecord) if stored else _JoiningRecord()
        if not history.is_disk_intact:
            self._record = replace(self._record, is_new=history.is_first_start, is_admitted=False)

    @property
    def is_new(self) -> bool:
        return self._record.is_new

    @property
    def is_admitted(self) -> bool:
        """Whether the node may serve before it has caught up."""
        return self._record.is_admitted

    def list_confirmed_peers(self, reports: Mapping[str, Report]) -> tuple[int, ...]:
        """Return the hashes of the peers that say that they are new, and that this node has not known before."""
        hashes = (_hash_node_id(peer_id) for peer_id, report in reports.items() if report.is_new)
        return tuple(item for item in hashes if item not in self._record.known_peers)

    def finish_round(self, reports: Mapping[str, Report], is_catching_up: bool, is_due: bool) -> None:
        """Advance the state by the live neighbours' `reports`. An admission `is_due` after the timeout."""
        record = self._record
        hashes = [_hash_node_id(peer_id) for peer_id, report in reports.items() if not report.is_new]
        known_peers = tuple(dict.fromkeys([*record.known_peers, *hashes]))[-MAX_KNOWN_PEER_COUNT:]
        is_confirmed = bool(reports) and all(self._own_hash in item.confirmed_peers for item in reports.values())
        is_new = record.is_new and is_catching_up
        is_admitted = is_new and (record.is_admitted or (is_confirmed and is_due))
        self._record = _JoiningRecord(is_new, is_admitted, known_peers)

    def encode_record(self) -> bytes:
        """Return the value of `JOINING_RECORD`."""
        return msgspec.msgpack.encode(self._record)
