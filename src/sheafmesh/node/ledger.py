"""At-most-once, in-order admission of neighbours' updates.

Invariant: for each peer and stream, the rounds of admitted updates strictly increase, and none is more than
`max_stale_rounds` old. The high-water marks are committed with the updates' effects and outlive boot ids.
They do not outlive a change of `round_seconds` or of the epoch, which renumbers the rounds.

A mark is ahead of mesh time only after both ends of a link have had fast clocks. The sender's round numbers then lead
mesh time too (rounds.py), so its updates are ordered by those until mesh time has reached the mark.
"""

from collections import deque
from collections.abc import Mapping
from math import inf

import msgspec

from sheafmesh.config import FleetDefinition
from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.node.rounds import compute_lead
from sheafmesh.storage.types import AppliedUpdate

MARKS_RECORD = "marks"
# A mark is dropped this long after the staleness check has made it redundant.
_MARK_SLACK_ROUNDS = 16
# Only the audit trail is truncated while commits fail; the marks are not.
_MAX_UNCOMMITTED_UPDATES = 4096
_MARKS_DECODER = msgspec.msgpack.Decoder(dict[str, dict[str, int]])
_TIME_BASE_RECORD = "time_base"


def encode_time_base(fleet: FleetDefinition) -> dict[str, bytes]:
    """Return the record of the settings that define the rounds of the marks."""
    return {_TIME_BASE_RECORD: msgspec.msgpack.encode((float(fleet.epoch_unix_seconds), float(fleet.round_seconds)))}


def select_marks(fleet: FleetDefinition, records: Mapping[str, bytes]) -> bytes | None:
    """Return the stored marks, unless they were stored under another time base than that of `fleet`."""
    is_comparable = records.get(_TIME_BASE_RECORD) in (None, encode_time_base(fleet)[_TIME_BASE_RECORD])
    return records.get(MARKS_RECORD) if is_comparable else None


class UpdateLedger:
    """The high-water marks, by stream and peer.

    `confirmed_round` is the disk's last round with a confirmed clock, up to which dropped marks may have reached.
    """

    def __init__(self, max_stale_rounds: int, record: bytes | None, confirmed_round: int = 0) -> None:
        self._max_stale_rounds = max_stale_rounds
        self._marks = _MARKS_DECODER.decode(record) if record else {}
        self._uncommitted: deque[AppliedUpdate] = deque(maxlen=_MAX_UNCOMMITTED_UPDATES)
        self._confirmed_round = confirmed_round
        self._lead_end_rounds: dict[str, int] = {}
        # The mesh round of the last update that had a lead, by stream and peer. Its duplicate may get another lead.
        self._mesh_marks: dict[tuple[str, str], int] = {}

    def set_lead_end_round(self, peer_id: str, lead_end_round: int) -> None:
        """Take a peer's `RoundCounter.compute_lead_end_round`."""
        if lead_end_round:
            self._lead_end_rounds[peer_id] = lead_end_round
        else:
            self._lead_end_rounds.pop(peer_id, None)

    def admit_update(self, peer_id: str, stream: str, update_round: int, current_round: int) -> None:
        """Record an update as applied, or raise `RefusalError`. Both arguments are mesh rounds."""
        subject = f"the {stream} update of round {update_round} from peer {peer_id!r}"
        if not current_round - self._max_stale_rounds <= update_round <= current_round + 1:
            raise RefusalError("stale", f"{subject} is out of range in round {current_round}")
        marks = self._marks.setdefault(stream, {})
        mark, mesh_mark = marks.get(peer_id, -inf), self._mesh_marks.get((stream, peer_id), -inf)
        is_mark_ahead = marks.get(peer_id, self._confirmed_round) > current_round + 1
        has_lead = is_mark_ahead and update_round > mesh_mark
        lead = compute_lead(self._lead_end_rounds.get(peer_id, 0), update_round) if has_lead else 0
        if update_round + lead <= mark:
            raise RefusalError("order", f"{subject} is not after round {mark}")
        marks[peer_id] = update_round + lead
        if lead:
            self._mesh_marks[stream, peer_id] = update_round
        self._uncommitted.append(AppliedUpdate(peer_id, stream, update_round + lead, current_round + lead))

    def take_updates(self) -> tuple[AppliedUpdate, ...]:
        """Return the updates admitted since the last call, for a commit."""
        updates = tuple(self._uncommitted)
        self._uncommitted.clear()
        return updates

    def requeue_updates(self, updates: tuple[AppliedUpdate, ...]) -> None:
        """Keep the updates of a failed commit for the next one."""
        self._uncommitted = deque((*updates, *self._uncommitted), _MAX_UNCOMMITTED_UPDATES)

    def encode_marks(self, current_round: int) -> bytes:
        """Drop the marks that can no longer refuse anything, and return the rest as a record."""
        oldest_round = current_round - self._max_stale_rounds - _MARK_SLACK_ROUNDS
        pruned = (
            (stream, {peer_id: mark for peer_id, mark in marks.items() if mark >= oldest_round})
            for stream, marks in self._marks.items()
        )
        self._marks = {stream: marks for stream, marks in pruned if marks}
        return msgspec.msgpack.encode(self._marks)
