"""Routes frames between the transport and its consumers: the encoder engine, the snapshot transfer and the sheaf."""

from collections import Counter
from collections.abc import Mapping
from math import ceil, floor

from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.clock import MeshClock
from sheafmesh.mesh.refusals import RefusalError, RefusalLog
from sheafmesh.mesh.transport import Transport
from sheafmesh.mesh.wire import SHEAF_ROUND_BYTES, FrameType
from sheafmesh.node.ledger import UpdateLedger
from sheafmesh.sheaf.coupling import validate_message

SHEAF_STREAM = "sheaf"
_PROJECTION_LIFETIME_ROUNDS = 0.8


class Exchange:
    """Implements `SyncPort`, and holds each peer's latest projection until the next round applies it."""

    def __init__(
        self, transport: Transport, clock: MeshClock, ledger: UpdateLedger, refusals: RefusalLog, now: float
    ) -> None:
        self._transport = transport
        self._clock = clock
        self._ledger = ledger
        self._refusals = refusals
        self._projections: dict[str, tuple[int, bytes]] = {}
        self._projection_round: int | None = None
        self._projection_fraction = 1.0
        self._sent_rounds: dict[str, int] = {}
        self.counters: Counter[str] = Counter()
        self.now = now

    def has_peers(self) -> bool:
        return self.count_peers() > 0

    def count_peers(self) -> int:
        return len(self._transport.link_table.get_expected_ids())

    def get_live_peers(self) -> list[str]:
        return self._transport.get_live_peers(self.now)

    def send_payload(self, peer_id: str, payload: bytes, priority: Priority, expiry_time: float) -> None:
        self._transport.send_frame(peer_id, (FrameType.SYNC, payload), priority, expiry_time, self.now)

    def send_snapshot_payload(self, peer_id: str, payload: bytes, priority: Priority, expiry_time: float) -> None:
        """Queue a message of `SnapshotSearch`."""
        self._transport.send_frame(peer_id, (FrameType.SNAPSHOT, payload), priority, expiry_time, self.now)

    def get_send_time(self, priority: Priority, payload_bytes: int, spare_bytes: int = 0) -> float:
        outbox = self._transport.outbox
        seconds = outbox.get_send_time(priority, payload_bytes, self.now, is_log_traffic=True, spare_bytes=spare_bytes)
        return self._clock.get_time(seconds)

    def get_free_bytes(self, priority: Priority) -> int:
        return self._transport.outbox.get_free_bytes(priority, self.now)

    def set_projection_fraction(self, fraction: float) -> None:
        self._projection_fraction = fraction

    def admit_update(self, peer_id: str, stream: str, update_round: int) -> bool:
        try:
            self._ledger.admit_update(peer_id, stream, update_round, floor(self._clock.get_time(self.now)))
        except RefusalError as error:
            self._refusals.record_refusal(error.reason, str(error))
            return False
        return True

    def count_event(self, name: str) -> None:
        self.counters[name] += 1

    def receive_projection(self, peer_id: str, frame_payload: bytes) -> None:
        """Keep a projection unless a later one is waiting. Raise `ValueError` if it is invalid."""
        update_round, payload = int.from_bytes(frame_payload[:SHEAF_ROUND_BYTES]), frame_payload[SHEAF_ROUND_BYTES:]
        validate_message(payload)
        if peer_id in self._projections and update_round <= self._projections[peer_id][0]:
            raise RefusalError("order", f"a projection at or after round {update_round} is waiting")
        self._projections[peer_id] = (update_round, payload)

    def take_projections(self) -> dict[str, bytes]:
        """Return the waiting projections that the ledger admits."""
        waiting, self._projections = self._projections, {}
        return {
            peer_id: payload
            for peer_id, (update_round, payload) in waiting.items()
            if peer_id in self._transport.link_table.links and self.admit_update(peer_id, SHEAF_STREAM, update_round)
        }

    def send_projections(self, round_number: int, projections: Mapping[str, bytes]) -> None:
        """Queue the projections of a committed round. They are state, so a lost one is never resent."""
        if round_number == self._projection_round or not projections:
            return  # A node without a model commits after each ingest, and a peer applies one projection per round.
        self._projection_round = round_number
        expiry_time = self._clock.get_time(self.now) + _PROJECTION_LIFETIME_ROUNDS
        self._sent_rounds = {peer_id: self._sent_rounds.get(peer_id, -1) for peer_id in self.get_live_peers()}
        peer_ids = [peer_id for peer_id in projections if peer_id in self._sent_rounds]
        if self._projection_fraction < 1:
            peer_ids.sort(key=self._sent_rounds.__getitem__)
        for peer_id in peer_ids[: ceil(self._projection_fraction * len(peer_ids))]:
            frame = (FrameType.SHEAF, round_number.to_bytes(SHEAF_ROUND_BYTES) + projections[peer_id])
            self._transport.send_frame(peer_id, frame, Priority.SHEAF, expiry_time, self.now)
            self._sent_rounds[peer_id] = round_number

    def get_link_secrets(self) -> dict[str, bytes]:
        """Return the secret of each link whose peer has been introduced."""
        links = self._transport.link_table.links
        return {peer_id: link.keys.shared_secret for peer_id, link in links.items() if link.keys is not None}
